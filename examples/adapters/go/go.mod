module etcd-adapter

go 1.19

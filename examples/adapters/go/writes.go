package main

import "sync"

func latest(r *request) (object, error) {
	rows, err := r.get(r.anyMember(), r.Keys, func(int) int64 { return 0 }, false)
	values, stamps := make([]*string, len(rows)), make([]int64, len(rows))
	for i, found := range rows {
		if found != nil {
			values[i], stamps[i] = text(found), found.ModRevision
		}
	}
	return object{"values": values, "stamps": stamps, "written_at": stamps}, err
}

func commit(r *request) (object, error) {
	outcomes, positions := make([]string, len(r.Ends)), make([]int64, len(r.Ends))
	var all sync.WaitGroup
	var start int64
	for t, end := range r.Ends {
		var conditions, puts []object
		for i := start; i < end; i++ {
			conditions = append(conditions, unchanged(r.name(r.Keys[i]), r.Stamps[i]))
			puts = append(puts, put(r.name(r.Keys[i]), *r.Values[i]))
		}
		start = end
		all.Add(1)
		go func(t int) {
			defer all.Done()
			a, err := r.ask(r.anyMember(), "kv/txn", object{"compare": conditions, "success": puts})
			switch {
			case err != nil:
				outcomes[t] = "unknown"
			case a.Succeeded:
				outcomes[t], positions[t] = "committed", a.Header.Revision
			default:
				outcomes[t] = "refused"
			}
		}(t)
	}
	all.Wait()
	return object{"outcomes": outcomes, "positions": positions}, nil
}

func fill(r *request) (object, error) {
	// etcd counts the outer transaction against the limit of those inside it.
	const step = maxOperations - 1
	for at := r.From; at < r.To; at += step {
		var each []object
		for key := at; key < r.To && key < at+step; key++ {
			each = append(each, object{"request_txn": object{
				"compare": []object{unchanged(r.name(key), 0)},
				"success": []object{put(r.name(key), r.Value)}}})
		}
		if _, err := r.ask(r.anyMember(), "kv/txn", object{"success": each}); err != nil {
			return nil, err
		}
	}
	return object{}, nil
}

// unchanged holds if the row was last written at this revision. A missing row has revision 0.
func unchanged(name []byte, revision int64) object {
	return object{"key": name, "target": "MOD", "mod_revision": revision}
}

func put(name []byte, value string) object {
	return object{"request_put": object{"key": name, "value": []byte(value)}}
}

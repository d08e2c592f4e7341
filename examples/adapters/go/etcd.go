package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand"
	"net/http"
)

// maxOperations is etcd's default limit on one transaction.
const maxOperations = 128

// The gateway writes bytes in base64, as encoding/json does, and 64-bit numbers as text.
type row struct {
	Key, Value  []byte
	ModRevision int64 `json:"mod_revision,string"`
}

type answer struct {
	Header struct {
		Revision int64  `json:",string"`
		Cluster  string `json:"cluster_id"`
		Member   string `json:"member_id"`
		Term     string `json:"raft_term"`
	}
	Kvs             []row
	More, Succeeded bool
	Responses       []struct {
		Range answer `json:"response_range"`
	}
	Version, Message string
	Code             int
}

// refusal is an error that etcd itself answered, with its gRPC code.
type refusal struct {
	code    int
	message string
}

func (r refusal) Error() string { return r.message }

func (r *request) post(ctx context.Context, endpoint, path string, body any) (*http.Response, error) {
	client, scheme, err := r.client()
	if err != nil {
		return nil, err
	}
	text, _ := json.Marshal(body)
	out, err := http.NewRequestWithContext(ctx, "POST", scheme+endpoint+"/v3/"+path, bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	return client.Do(out)
}

func (r *request) ask(endpoint, path string, body any) (a answer, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, r.patience)
	defer cancel()
	response, err := r.post(ctx, endpoint, path, body)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	if err = json.NewDecoder(response.Body).Decode(&a); err == nil && response.StatusCode != 200 {
		err = refusal{a.Code, a.Message}
	}
	return a, err
}

func (r *request) anyMember() string {
	return r.Store.Endpoints[rand.Intn(len(r.Store.Endpoints))]
}

func copyName(i int) string {
	if i == 0 {
		return "primary"
	}
	return fmt.Sprint("replica-", i)
}

// member is the endpoint of the copy that the request names.
func (r *request) member() string {
	for i, endpoint := range r.Store.Endpoints {
		if copyName(i) == r.Copy {
			return endpoint
		}
	}
	return ""
}

// name is "table/index" with a fixed width, so that names sort as keys do.
func (r *request) name(key int64) []byte {
	return []byte(fmt.Sprintf("%s%d/%017d", r.Store.Prefix, key>>56, key&(1<<56-1)))
}

func (r *request) key(name []byte) (int64, error) {
	var table, index int64
	fmt.Sscanf(string(name[len(r.Store.Prefix):]), "%d/%d", &table, &index)
	if !bytes.Equal(r.name(table<<56|index), name) {
		return 0, fmt.Errorf("Ledgerwatch did not write the key %q", name)
	}
	return table<<56 | index, nil
}

// tables is the range of all three tables.
func (r *request) tables() object {
	return object{"key": r.name(0), "range_end": r.name(3 << 56)}
}

// get reads each key at the revision that is given for its index. A missing row is nil.
func (r *request) get(endpoint string, keys []int64, revision func(int) int64, local bool) ([]*row, error) {
	rows := []*row{}
	for at := 0; at < len(keys); at += maxOperations {
		var reads []object
		for i := at; i < len(keys) && i < at+maxOperations; i++ {
			reads = append(reads, object{"request_range": object{
				"key": r.name(keys[i]), "revision": revision(i), "serializable": local}})
		}
		a, err := r.ask(endpoint, "kv/txn", object{"success": reads})
		if err != nil {
			return nil, err
		}
		for _, response := range a.Responses {
			var found *row
			if len(response.Range.Kvs) > 0 {
				found = &response.Range.Kvs[0]
			}
			rows = append(rows, found)
		}
	}
	return rows, nil
}

func texts(rows []*row) []*string {
	values := make([]*string, len(rows))
	for i, found := range rows {
		values[i] = text(found)
	}
	return values
}

func text(found *row) *string {
	if found == nil {
		return nil
	}
	value := string(found.Value)
	return &value
}

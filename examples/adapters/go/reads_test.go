package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// gateway stands in for an etcd whose revisions from 2 on each write accounts 0 and 1, with the
// revision as the value. Its watch gives no earlier values, as etcd's may do even if it is asked.
func gateway(t *testing.T, newest, compacted int64) *request {
	r := &request{ctx: context.Background(), Copy: "primary", To: 3 << 56}
	rowAt := func(name []byte, revision int64) row {
		return row{name, []byte(fmt.Sprint(revision)), revision}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) {
		var asked struct {
			Watch struct {
				Start int64 `json:"start_revision"`
			} `json:"create_request"`
			Success []struct {
				Range struct {
					Key      []byte
					Revision int64
				} `json:"request_range"`
			}
		}
		json.NewDecoder(in.Body).Decode(&asked)
		events, responses := []object{}, []object{}
		for at := asked.Watch.Start; at > 0 && at <= newest; at++ {
			events = append(events, object{"kv": rowAt(r.name(0), at)}, object{"kv": rowAt(r.name(1), at)})
		}
		for _, one := range asked.Success {
			if one.Range.Revision < compacted {
				w.WriteHeader(http.StatusBadRequest)
				json.NewEncoder(w).Encode(object{"code": outOfRange, "message": "compacted"})
				return
			}
			found := []row{rowAt(one.Range.Key, one.Range.Revision)}
			responses = append(responses, object{"response_range": object{"kvs": found}})
		}
		json.NewEncoder(w).Encode(object{"header": object{"revision": fmt.Sprint(newest)},
			"result": object{"events": events}, "responses": responses})
	}))
	t.Cleanup(server.Close)
	r.Store.Endpoints = []string{strings.TrimPrefix(server.URL, "http://")}
	return r
}

func TestEarlierValuesDoNotDependOnTheWatch(t *testing.T) {
	r := gateway(t, 9, 0)
	r.After, r.Through = 4, 6
	reply, err := changes(r)
	got, _ := json.Marshal(reply)
	want := `{"after":["5","5","6","6"],"before":["4","4","5","5"],"keys":[0,1,0,1],` +
		`"positions":[5,5,6,6],"through":6}`
	if err != nil || string(got) != want {
		t.Fatalf("got %s, %v", got, err)
	}
}

func TestCompactedEarlierValuesAreAnError(t *testing.T) {
	r := gateway(t, 9, 5)
	r.After, r.Through = 4, 6
	if _, err := changes(r); err != (failure{"collected", "compacted"}) {
		t.Fatalf("got %v", err)
	}
}

func TestALongListEndsWithAWholeRevision(t *testing.T) {
	r := gateway(t, 5000, 0)
	r.After, r.Through = 1, 5000
	reply, err := changes(r)
	if err != nil {
		t.Fatal(err)
	}
	through, listed := reply["through"].(int64), len(reply["keys"].([]int64))
	if through >= 5000 || int64(listed) != 2*(through-1) {
		t.Fatalf("got %d changes through %d", listed, through)
	}
}

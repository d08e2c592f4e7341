package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// gateway stands in for an etcd whose revisions from 2 on each write accounts 0 and 1, with the
// revision as the value. Its watch gives no earlier values, as etcd's may do even if it is asked.
func gateway(t *testing.T, newest, compacted int64) (*request, *atomic.Int64) {
	var watches atomic.Int64
	r := &request{ctx: context.Background(), patience: time.Minute, Copy: "primary", To: 3 << 56}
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
		body, _ := io.ReadAll(in.Body)
		json.Unmarshal(body, &asked)
		if asked.Watch.Start > 0 {
			watches.Add(1)
		}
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
		if asked.Watch.Start > 0 {
			w.(http.Flusher).Flush()
			<-in.Context().Done()
		}
	}))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	r.Store.Prefix = t.Name()
	r.Store.Endpoints = []string{strings.TrimPrefix(server.URL, "http://")}
	return r, &watches
}

// listed asks until the feed has come far enough, as Ledgerwatch does.
func listed(r request, after, through int64) (object, error) {
	r.After, r.Through = after, through
	for {
		reply, err := changes(&r)
		if known, _ := err.(failure); known.kind != "not-yet" {
			return reply, err
		}
	}
}

func TestEarlierValuesDoNotDependOnTheWatch(t *testing.T) {
	r, _ := gateway(t, 9, 0)
	reply, err := listed(*r, 4, 6)
	got, _ := json.Marshal(reply)
	want := `{"after":["5","5","6","6"],"before":["4","4","5","5"],"keys":[0,1,0,1],` +
		`"positions":[5,5,6,6],"through":6}`
	if err != nil || string(got) != want {
		t.Fatalf("got %s, %v", got, err)
	}
}

func TestCompactedEarlierValuesAreAnError(t *testing.T) {
	r, _ := gateway(t, 9, 5)
	if _, err := listed(*r, 4, 6); err != (failure{"collected", "compacted"}) {
		t.Fatalf("got %v", err)
	}
}

func TestOneWatchServesAllCallsButThoseForEarlierChanges(t *testing.T) {
	r, watches := gateway(t, 50, 0)
	for _, after := range []int64{10, 30, 20, 10, 40, 5} {
		reply, err := listed(*r, after, after+1)
		if err != nil || fmt.Sprint(reply["positions"]) != fmt.Sprint([]int64{after + 1, after + 1}) {
			t.Fatalf("got %v, %v", reply, err)
		}
	}
	if watches.Load() != 2 {
		t.Fatalf("it opened %d watches", watches.Load())
	}
}

func TestAFeedGivesOnlyWholeRevisions(t *testing.T) {
	f := &feed{}
	for position := int64(1); position <= maxKept; position++ {
		f.add([]change{{position: position}, {position: position}, {position: position}}, position)
	}
	if _, err := f.list(&request{After: f.after - 1, Through: maxKept, To: 1}); err == nil {
		t.Fatal("it listed a revision that it has dropped")
	}
	reply, _ := f.list(&request{After: f.after, Through: maxKept, To: 1})
	through, count := reply["through"].(int64), len(reply["keys"].([]int64))
	if through == maxKept || int64(count) != 3*(through-f.after) {
		t.Fatalf("got %d changes through %d", count, through)
	}
}

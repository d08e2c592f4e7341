package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// outOfRange is gRPC's code for a revision that is compacted, or in the future.
const outOfRange = 11

// maxChanges is about how many changes one reply lists, so that it comes in time.
const maxChanges = 2048

func (r *request) revision() (int64, error) {
	a, err := r.ask(r.member(), "kv/range", object{"key": r.name(0), "serializable": true})
	return a.Header.Revision, err
}

// reached is asked first, so that "out of range" afterwards can only mean compacted.
func (r *request) reached(position int64) error {
	revision, err := r.revision()
	if err == nil && revision < position {
		return failure{"not-yet", fmt.Sprint("it is at revision ", revision)}
	}
	return err
}

func collected(err error) error {
	var refused refusal
	if errors.As(err, &refused) && refused.code == outOfRange {
		return failure{"collected", refused.message}
	}
	return err
}

// oldRevision avoids 0, which to etcd means "now". Revision 1 is the empty store.
func (r *request) oldRevision() int64 {
	if r.Position == 0 {
		return 1
	}
	return r.Position
}

func newest(r *request) (object, error) {
	revision, err := r.revision()
	return object{"position": revision}, err
}

// state leaves out the life of the process, which the gateway does not tell.
func state(r *request) (object, error) {
	a, err := r.ask(r.member(), "kv/range", object{"key": r.name(0), "serializable": true})
	return object{"tail": a.Header.Term, "history": a.Header.Cluster + " " + a.Header.Member}, err
}

func read(r *request) (object, error) {
	if err := r.reached(r.Position); err != nil {
		return nil, err
	}
	rows, err := r.get(r.member(), r.Keys, func(int) int64 { return r.oldRevision() }, true)
	return object{"values": texts(rows)}, collected(err)
}

func scan(r *request) (object, error) {
	if err := r.reached(r.Position); err != nil {
		return nil, err
	}
	a, err := r.ask(r.member(), "kv/range", object{"key": r.name(r.From), "range_end": r.name(r.To),
		"revision": r.oldRevision(), "limit": r.Limit, "serializable": true})
	if err != nil {
		return nil, collected(err)
	}
	keys, values := make([]int64, len(a.Kvs)), make([]string, len(a.Kvs))
	for i, found := range a.Kvs {
		if keys[i], err = r.key(found.Key); err != nil {
			return nil, err
		}
		values[i] = string(found.Value)
	}
	return object{"keys": keys, "values": values, "more": a.More}, nil
}

// changes watches all tables, whatever keys are asked for: only an event at or after the last
// revision, such as a heartbeat, shows that nothing before it is still to come.
func changes(r *request) (object, error) {
	if err := r.reached(r.Through); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	watch := r.tables()
	watch["start_revision"] = r.After + 1
	response, err := r.post(ctx, r.member(), "watch", object{"create_request": watch})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	positions, keys, after, through := []int64{}, []int64{}, []*string{}, r.Through
	stream := json.NewDecoder(response.Body)
	for seen := r.After; seen < through; {
		var message struct {
			Result struct {
				Compacted int64 `json:"compact_revision,string"`
				Events    []struct {
					Type string
					Kv   *row
				}
			}
		}
		if stream.Decode(&message) != nil {
			return nil, failure{"not-yet", fmt.Sprint("the watch reached only revision ", seen)}
		}
		if message.Result.Compacted > 0 {
			return nil, failure{"collected", fmt.Sprint("compacted at ", message.Result.Compacted)}
		}
		for _, event := range message.Result.Events {
			key, err := r.key(event.Kv.Key)
			if err != nil {
				return nil, err
			}
			seen = event.Kv.ModRevision
			if event.Type == "DELETE" {
				event.Kv = nil
			}
			if seen <= through && key >= r.From && key < r.To {
				positions, keys, after = append(positions, seen), append(keys, key), append(after, text(event.Kv))
				if len(keys) == maxChanges {
					through = seen // etcd never splits a revision between messages.
				}
			}
		}
	}
	cancel()
	// A watch's own prev_kv will not do. etcd leaves it out, with no error, if it has been compacted,
	// and from events that are found before the new watch's options have been noted.
	before, err := r.get(r.member(), keys, func(i int) int64 { return positions[i] - 1 }, true)
	return object{"positions": positions, "keys": keys, "before": texts(before), "after": after,
		"through": through}, collected(err)
}

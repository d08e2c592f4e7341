package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// outOfRange is gRPC's code for a revision that is compacted, or in the future.
const outOfRange = 11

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

// pageRows is what a slow etcd has been able to give in time, or 0 while it gives what is asked.
var pageRows atomic.Int64

// page reads the first rows of the range. A page that comes too late is lost, so the next is smaller.
func (r *request) page() (answer, error) {
	rows, began := pageRows.Load(), time.Now()
	if rows == 0 || rows > r.Limit {
		rows = r.Limit
	}
	a, err := r.ask(r.member(), "kv/range", object{"key": r.name(r.From), "range_end": r.name(r.To),
		"revision": r.oldRevision(), "limit": rows, "serializable": true})
	if errors.Is(err, context.DeadlineExceeded) {
		pageRows.Store(rows/8 + 100)
	} else if a.More && time.Since(began) < r.patience/8 {
		pageRows.Store(2 * rows)
	}
	return a, err
}

func scan(r *request) (object, error) {
	if err := r.reached(r.Position); err != nil {
		return nil, err
	}
	a, err := r.page()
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

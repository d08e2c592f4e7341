package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sort"
	"sync"
	"time"
)

const (
	maxKept   = 1 << 18 // How many changes a feed keeps, at least.
	maxListed = 1 << 14 // About how many changes one reply lists.
	// maxSilence ends a feed that stands still while its member goes on.
	maxSilence = 15 * time.Second
)

type change struct {
	position, key int64
	before, after *string
}

// feed is one watch of a member, with what it has shown. Ledgerwatch asks for the same changes many
// times, and a watch for each call would have etcd send its history from there on each time.
type feed struct {
	stop context.CancelFunc

	sync.Mutex
	after, through int64 // It has every change between these revisions.
	changes        []change
	grewAt         time.Time
	err            error // A feed that has ended is not used: its member may have another past now.
}

var (
	feeds     = map[string]*feed{} // By endpoint and prefix.
	feedsLock sync.Mutex
)

func changes(r *request) (object, error) {
	if err := r.reached(r.Through); err != nil {
		return nil, err
	}
	f, last := sharedFeed(r), r.Through
	if after, _, _ := f.extent(); after > r.After {
		if last > r.After+1000 {
			last = r.After + 1000 // etcd sends that many revisions at once.
		}
		f = follow(*r, last)
		defer f.stop()
	}
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(5 * time.Millisecond) {
		if _, through, err := f.extent(); through >= last || err != nil {
			break
		}
	}
	return f.list(r)
}

func sharedFeed(r *request) *feed {
	feedsLock.Lock()
	defer feedsLock.Unlock()
	name := r.member() + " " + r.Store.Prefix
	if f := feeds[name]; f != nil {
		if _, _, err := f.extent(); err == nil {
			return f
		}
	}
	feeds[name] = follow(*r, math.MaxInt64)
	return feeds[name]
}

func (f *feed) extent() (after, through int64, err error) {
	f.Lock()
	defer f.Unlock()
	return f.after, f.through, f.err
}

// list gives as much of what was asked for as the feed has, in whole revisions.
func (f *feed) list(r *request) (object, error) {
	f.Lock()
	defer f.Unlock()
	switch {
	case f.err != nil && f.through < r.After:
		return nil, errors.New("the feed has ended: " + f.err.Error()) // These may not be compacted.
	case f.err != nil:
		return nil, f.err
	case f.after > r.After:
		return nil, errors.New("the feed has moved on")
	case f.through <= r.After:
		if time.Since(f.grewAt) > maxSilence {
			f.stop()
		}
		return nil, failure{"not-yet", fmt.Sprint("the watch has reached only revision ", f.through)}
	}
	through := r.Through
	if f.through < through {
		through = f.through
	}
	positions, keys, before, after := []int64{}, []int64{}, []*string{}, []*string{}
	first := sort.Search(len(f.changes), func(i int) bool { return f.changes[i].position > r.After })
	for _, one := range f.changes[first:] {
		if one.position > through {
			break
		}
		if one.key >= r.From && one.key < r.To {
			positions, keys = append(positions, one.position), append(keys, one.key)
			before, after = append(before, one.before), append(after, one.after)
			if len(keys) == maxListed {
				through = one.position
			}
		}
	}
	return object{"positions": positions, "keys": keys, "before": before, "after": after,
		"through": through}, nil
}

// follow starts a feed above the request's revision After. It takes no change beyond the last.
func follow(r request, last int64) *feed {
	f := &feed{after: r.After, through: r.After, grewAt: time.Now()}
	r.ctx, f.stop = context.WithCancel(context.Background())
	r.patience = maxSilence
	go func() {
		err := f.watch(&r, last)
		f.stop()
		f.Lock()
		defer f.Unlock()
		f.err = err
	}()
	return f
}

// watch covers all tables, whatever keys are asked for: only an event, such as a heartbeat, shows
// that nothing before it is still to come. etcd never splits a revision between messages.
func (f *feed) watch(r *request, last int64) error {
	watch := r.tables()
	watch["start_revision"] = r.After + 1
	response, err := r.post(r.ctx, r.member(), "watch", object{"create_request": watch})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for stream := json.NewDecoder(response.Body); ; {
		var message struct {
			Result struct {
				Compacted int64 `json:"compact_revision,string"`
				Events    []event
			}
		}
		if err := stream.Decode(&message); err != nil {
			return err
		}
		if message.Result.Compacted > 0 {
			return failure{"collected", fmt.Sprint("compacted at ", message.Result.Compacted)}
		}
		events := message.Result.Events
		wanted := sort.Search(len(events), func(i int) bool { return events[i].Kv.ModRevision > last })
		more, err := r.changesOf(events[:wanted])
		if err != nil {
			return err
		}
		if wanted < len(events) {
			f.add(more, last)
			return nil
		} else if wanted > 0 {
			f.add(more, more[wanted-1].position)
		}
	}
}

type event struct {
	Type string
	Kv   *row
}

// changesOf reads what each row held before. A watch's own prev_kv will not do: etcd leaves it out,
// with no error, if it has been compacted, and from events that are found before the new watch's
// options have been noted.
func (r *request) changesOf(events []event) (list []change, err error) {
	list, keys := make([]change, len(events)), make([]int64, len(events))
	for i, one := range events {
		if keys[i], err = r.key(one.Kv.Key); err != nil {
			return nil, err
		}
		list[i] = change{position: one.Kv.ModRevision, key: keys[i]}
		if one.Type != "DELETE" {
			list[i].after = text(one.Kv)
		}
	}
	before, err := r.get(r.member(), keys, func(i int) int64 { return list[i].position - 1 }, true)
	for i, found := range before {
		list[i].before = text(found)
	}
	return list, collected(err)
}

func (f *feed) add(more []change, through int64) {
	f.Lock()
	defer f.Unlock()
	if old := len(f.changes) - maxKept; old > 0 {
		f.after, f.changes = f.changes[old-1].position, f.changes[old:]
	}
	f.changes, f.through, f.grewAt = append(f.changes, more...), through, time.Now()
}

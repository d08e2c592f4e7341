// Command etcd-adapter is a Ledgerwatch adapter for etcd's JSON gateway, with the standard library
// alone. This file is the protocol; it would be the same for any store.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"
)

// request has the fields of every call. Each call uses a few.
type request struct {
	ID    int64
	Store struct {
		Endpoints []string
		Prefix    string
		Options   struct {
			KeyFile string `json:"key_file"`
		}
	}
	Copy, Value, Dir                               string
	Position, From, To, After, Through, Limit, Key int64
	Keys, Ends, Stamps, Listen, Dial               []int64
	Values                                         []*string

	ctx      context.Context // Ends when Ledgerwatch stops waiting.
	patience time.Duration   // For each answer of the store.
}

type object = map[string]any

// failure is one of the protocol's errors. Any other error is sent as "unavailable".
type failure struct{ kind, message string }

func (f failure) Error() string { return f.message }

var calls = map[string]func(*request) (object, error){
	"hello": hello, "describe": describe, "claim": claim, "remove": remove, "members": members,
	"lookup": lookup, "cluster": cluster, "keys": keys, "initialize": initialize,
	"latest": latest, "commit": commit, "fill": fill,
	"newest": newest, "state": state, "read": read, "scan": scan, "changes": changes,
}

func serve(call func(*request) (object, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, in *http.Request) {
		if in.Header.Get("Authorization") != "Bearer "+os.Getenv("LEDGERWATCH_ADAPTER_TOKEN") {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		r := request{ctx: in.Context(), patience: 2 * time.Second}
		if err := json.NewDecoder(in.Body).Decode(&r); err != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		if r.Copy != "" {
			r.patience *= 2 // No other member can answer for this one.
		}
		reply, err := call(&r)
		if err != nil {
			known := failure{kind: "unavailable"}
			errors.As(err, &known)
			reply = object{"error": known.kind, "message": err.Error()}
		}
		reply["id"] = r.ID
		json.NewEncoder(w).Encode(reply)
	}
}

func main() {
	for name, call := range calls {
		http.HandleFunc("/v1/"+name, serve(call))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	go (&http.Server{ReadHeaderTimeout: time.Minute}).Serve(listener)
	fmt.Println(listener.Addr().(*net.TCPAddr).Port)
	io.Copy(io.Discard, os.Stdin) // Returns when Ledgerwatch ends, even if it is killed.
}

package main

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestPagesShrinkUntilTheyComeInTime(t *testing.T) {
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) {
		var asked struct{ Limit int }
		body, _ := io.ReadAll(in.Body)
		if json.Unmarshal(body, &asked); asked.Limit > 500 {
			<-in.Context().Done()
		}
		io.WriteString(w, "{}")
	}))
	defer slow.Close()
	pageRows.Store(0)
	r := request{ctx: context.Background(), Copy: "primary", To: 1 << 56, Limit: 20_000}
	r.Store.Endpoints = []string{strings.TrimPrefix(slow.URL, "http://")}
	r.patience = 10 * time.Millisecond
	for tries := 0; tries < 2; tries++ {
		if _, err := r.page(); err == nil {
			t.Fatal("a large page came")
		}
	}
	r.patience = time.Minute
	if _, err := r.page(); err != nil {
		t.Fatal(err)
	}
}

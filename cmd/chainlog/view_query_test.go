package main

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

func TestEveryViewQueryOfAProxyUsesItsConnections(t *testing.T) {
	app := &application{sharedViewClient: &viewservice.Client{}}
	if app.newViewClient() != app.sharedViewClient {
		t.Fatal("newViewClient returned another client than sharedViewClient, whose connections nothing closes")
	}
}

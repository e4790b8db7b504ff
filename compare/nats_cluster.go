package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	replicaCount = 3
	startTimeout = time.Minute
)

// natsCluster is three server processes on loopback, without TLS.
type natsCluster struct {
	// urls holds each server's client URL by its name.
	urls        map[string]string
	processes   []*exec.Cmd
	connections []*nats.Conn
}

func newNATSSystem(name, executable string, isSynced bool) system {
	return system{name, func(scenario scenario) (result, error) {
		directory, err := os.MkdirTemp("", "chainlog-compare-nats-")
		if err != nil {
			return result{}, err
		}
		defer os.RemoveAll(directory) //nolint:errcheck // It is a temporary directory.
		cluster := &natsCluster{urls: map[string]string{}}
		defer cluster.stop()
		if err := cluster.start(executable, directory, isSynced); err != nil {
			return result{}, err
		}
		return measureNATS(cluster, scenario)
	}}
}

func findFreeAddresses(count int) ([]string, error) {
	var addresses []string
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func (c *natsCluster) start(executable, directory string, isSynced bool) error {
	addresses, err := findFreeAddresses(2 * replicaCount)
	if err != nil {
		return err
	}
	syncSetting := ""
	if isSynced {
		syncSetting = "sync_interval: always"
	}
	for index := range replicaCount {
		name := fmt.Sprint("server", index)
		path := filepath.Join(directory, name)
		config := fmt.Sprintf("server_name: %s\nlisten: %q\njetstream {\nstore_dir: %q\n%s\n}\ncluster {\nname: compare\nlisten: %q\nroutes: [\"nats://%s\"]\n}\n",
			name, addresses[index], path, syncSetting, addresses[replicaCount+index], strings.Join(addresses[replicaCount:], `", "nats://`))
		process := exec.Command("taskset", "-c", *serverCPUs, executable, "--config", path+".conf")
		if err := os.WriteFile(path+".conf", []byte(config), 0o600); err != nil {
			return err
		}
		if err := process.Start(); err != nil {
			return err
		}
		c.urls[name], c.processes = "nats://"+addresses[index], append(c.processes, process)
	}
	return nil
}

func (c *natsCluster) stop() {
	for _, connection := range c.connections {
		connection.Close()
	}
	for _, process := range c.processes {
		// Wait reports the kill as an error.
		_ = errors.Join(process.Process.Kill(), process.Wait())
	}
}

func (c *natsCluster) connect(serverName string, options ...jetstream.JetStreamOpt) (jetstream.JetStream, error) {
	connection, err := nats.Connect(c.urls[serverName], nats.RetryOnFailedConnect(true), nats.ReconnectWait(100*time.Millisecond))
	if err != nil {
		return nil, err
	}
	c.connections = append(c.connections, connection)
	return jetstream.New(connection, options...)
}

// createStream returns the name of the new stream's leader. It retries while the cluster forms.
func (c *natsCluster) createStream(name string) (string, error) {
	client, err := c.connect("server0")
	if err != nil {
		return "", err
	}
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		var stream jetstream.Stream
		stream, err = client.CreateStream(ctx, jetstream.StreamConfig{Name: name, Replicas: replicaCount, Storage: jetstream.FileStorage})
		cancel()
		if err == nil && stream.CachedInfo().Cluster.Leader != "" {
			return stream.CachedInfo().Cluster.Leader, nil
		}
	}
	return "", fmt.Errorf("stream %s has no leader after %s: %w", name, startTimeout, err)
}

package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strconv"
	"strings"
)

const (
	// bridgeHost is the address of every process that has no networkMachine of its own.
	bridgeHost = "10.200.0.1"
	// linkMTU keeps a packet's cost near that on loopback.
	linkMTU = 65000
	// linkQueueLatency is the longest wait of a packet at a capped link. Later packets are dropped.
	linkQueueLatency = "50ms"
)

// NamespaceCommand is the argv prefix that gives a program an empty network namespace, without privileges.
// A run with SlowOptions.LinkMegabits needs that namespace.
var NamespaceCommand = []string{"unshare", "--map-current-user", "--keep-caps", "--net"}

// virtualNetwork joins network namespaces by a bridge in the namespace of this process, so that each has a link
// that can be capped. The kernel deletes all of them when their processes have exited.
type virtualNetwork struct {
	machines []*networkMachine
}

// networkMachine is one network namespace.
type networkMachine struct {
	host, linkName string
	// commandPrefix runs a program in the namespace, with the same process ID.
	commandPrefix []string
	// holder keeps the namespace alive until holderInput is closed.
	holder      *exec.Cmd
	holderInput io.Closer
}

// newVirtualNetwork refuses to change a namespace that is in use.
func newVirtualNetwork(ctx context.Context) (*virtualNetwork, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(interfaces, func(link net.Interface) bool { return link.Flags&net.FlagUp != 0 }); index >= 0 {
		return nil, fmt.Errorf("a capped link needs an empty network namespace, but interface %s is up", interfaces[index].Name)
	}
	return &virtualNetwork{}, runBatch(ctx, nil, "ip",
		"link set lo up", fmt.Sprintf("link add name bridge0 mtu %d up type bridge", linkMTU), "address add "+bridgeHost+"/16 dev bridge0")
}

// runBatch runs the commands of ip or tc.
func runBatch(ctx context.Context, prefix []string, program string, commands ...string) error {
	argv := slices.Concat(prefix, []string{program, "-batch", "-"})
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s with %q: %w: %s", program, commands, err, output)
	}
	return nil
}

// getMachineHost returns the address that the machine with the given index has, or will have.
func getMachineHost(index int) string {
	return netip.AddrFrom4([4]byte{10, 200, byte(1 + index/250), byte(1 + index%250)}).String()
}

func (n *virtualNetwork) addMachine(ctx context.Context) (*networkMachine, error) {
	machine := &networkMachine{
		host: getMachineHost(len(n.machines)), linkName: "machine" + strconv.Itoa(len(n.machines)),
		holder: exec.Command("unshare", "--net", "sh", "-c", "echo && exec cat"),
	}
	input, inputErr := machine.holder.StdinPipe()
	output, outputErr := machine.holder.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, machine.holder.Start()); err != nil {
		return nil, err
	}
	machine.holderInput, n.machines = input, append(n.machines, machine)
	if !bufio.NewScanner(output).Scan() {
		return nil, errors.New("unshare could not create a network namespace")
	}
	pid := machine.holder.Process.Pid
	machine.commandPrefix = []string{"nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", pid)}
	err := runBatch(ctx, nil, "ip",
		fmt.Sprintf("link add name %s mtu %d type veth peer name eth0 mtu %d netns %d", machine.linkName, linkMTU, linkMTU, pid),
		"link set "+machine.linkName+" master bridge0 up")
	if err != nil {
		return nil, err
	}
	return machine, runBatch(ctx, machine.commandPrefix, "ip", "link set lo up", "address add "+machine.host+"/16 dev eth0", "link set eth0 up")
}

// capLink limits each direction of the machine's link.
func (m *networkMachine) capLink(ctx context.Context, megabitsPerSecond int) error {
	// The bucket holds 2 ms of traffic, and at least two packets.
	bucket := fmt.Sprintf("root tbf rate %dmbit burst %d latency %s", megabitsPerSecond, max(250*megabitsPerSecond, 2*linkMTU), linkQueueLatency)
	return errors.Join(runBatch(ctx, nil, "tc", "qdisc add dev "+m.linkName+" "+bucket), runBatch(ctx, m.commandPrefix, "tc", "qdisc add dev eth0 "+bucket))
}

func (n *virtualNetwork) close() (err error) {
	for _, machine := range n.machines {
		err = errors.Join(err, machine.holderInput.Close(), machine.holder.Wait())
	}
	return err
}

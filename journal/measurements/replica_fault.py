#!/usr/bin/env python3
"""Prints each second's ack latency while one node is slow, killed or paused, and after its return.

Usage: replica_fault.py BINARY FAULT[+FAULT] RATE WRITERS [NODE_CPUS [BENCH_CPUS]]
FAULT is slow, kill or pause, a colon, and leader, follower or other; or slow:all; or none. A slow node is stopped
for 20 to 50 ms at a time, for half of the time. The environment may set:

SECONDS_PER_PHASE  the warmup, and the seconds before, of and after the fault; default 3,3,8,8
NODE_PROCS         GOMAXPROCS of the nodes
BURST_RATE         the rate of a second load, which starts with the fault
"""
import glob, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request

WARMUP, HEALTHY, FAULT, AFTER = (int(s) for s in os.environ.get("SECONDS_PER_PHASE", "3,3,8,8").split(","))
binary, faults, rate, writers = os.path.abspath(sys.argv[1]), *sys.argv[2:5]
node_prefix, bench_prefix = ([["taskset", "-c", cpus] for cpus in sys.argv[5:7]] + [[], []])[:2]
node_environment = dict(os.environ, **({"GOMAXPROCS": os.environ["NODE_PROCS"]} if "NODE_PROCS" in os.environ else {}))
directory, restarted = tempfile.mkdtemp(), []


def get_shard_status():
    output = subprocess.run([binary, "status", "--json"], cwd=directory, capture_output=True, text=True).stdout
    return next(row for row in map(json.loads, output.splitlines()) if row.get("shard") == "nl/rtm")


def find_last_term():
    lines = [line for path in glob.glob(f"{directory}/.chainlog/**/*.log", recursive=True) for line in open(path, errors="ignore") if "leader changed" in line and "nl/rtm" in line]
    return max(int(re.search(r"term\W+(\d+)", line)[1]) for line in lines)


def start_bench(rate, warmup, duration):
    return subprocess.Popen(
        bench_prefix + [binary, "bench", "--config", ".chainlog/config.json", "--rate", rate, "--writers", writers, "--views", "0",
                        "--warmup", f"{warmup}s", "--duration", f"{duration}s", "--timeline"],
        cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def get_head_position(node):
    metrics = urllib.request.urlopen(f"http://{node['monitoring_address']}/metrics").read().decode()
    return float(re.search(r'chainlog_shard_head_position{shard="nl/rtm"} (\S+)', metrics)[1])


def record_commit_rates(node, rates):
    previous = None
    while bench.poll() is None:
        current = get_head_position(node), time.monotonic()
        if previous:
            rates.append((current[0] - previous[0]) / (current[1] - previous[1]))
        previous = current
        time.sleep(1)


def summarize_output(output):
    return re.sub(r" visible.*delivery p99 \S+ ms;", "", output.splitlines()[-1])


def inject_fault(kind, node):
    deadline = time.monotonic() + FAULT
    while kind == "slow" and time.monotonic() < deadline:
        for number in signal.SIGSTOP, signal.SIGCONT:
            os.kill(node["pid"], number)
            time.sleep(random.uniform(0.02, 0.05))
    if kind != "slow":
        os.kill(node["pid"], signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        time.sleep(FAULT)
    if kind == "pause":
        os.kill(node["pid"], signal.SIGCONT)
    if kind == "kill":
        log = open(f"{directory}/restarted.log", "w")
        restarted.append(subprocess.Popen(node_prefix + node["command"], cwd=directory, env=node_environment, stdout=log, stderr=log))


cluster = subprocess.Popen(node_prefix + [binary, "dev", "--shards", "nl/rtm"], cwd=directory, env=node_environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
nodes = []
try:
    cluster.stdout.readline()
    nodes = json.load(open(f"{directory}/.chainlog/nodes.json"))
    for view in json.load(open(f"{directory}/.chainlog/views.json")):
        os.kill(view["pid"], signal.SIGKILL)
    bench = start_bench(rate, WARMUP, HEALTHY + FAULT + AFTER)
    burst_rate, commit_rates = os.environ.get("BURST_RATE"), []
    # The load starts after a grant for each writer.
    while get_head_position(nodes[0]) < 2 * int(writers) + int(rate):
        time.sleep(0.05)
    time.sleep(WARMUP + HEALTHY - 1 - int(writers) / int(rate))
    first, first_term = get_shard_status(), find_last_term()
    nodes.sort(key=lambda node: node["name"] != first["leader"])
    roles = {"leader": nodes[:1], "follower": nodes[1:2], "other": nodes[2:], "all": nodes}
    threads = [threading.Thread(target=inject_fault, args=(fault.split(":")[0], node))
               for fault in faults.split("+") if fault != "none" for node in roles[fault.split(":")[1]]]
    if burst_rate:
        burst = start_bench(burst_rate, 0, FAULT)
        threads.append(threading.Thread(target=record_commit_rates, args=(nodes[2], commit_rates)))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    output = bench.communicate()[0]
    election_count = find_last_term() - first_term
    seconds = re.findall(r"second \d+ of all shards: ack p50 (\S+) ms, p99 (\S+) ms", output)
    print(f"{faults}: {election_count} elections; p50/p99:", *(f"{p50.split('.')[0]}/{p99.split('.')[0]}" for p50, p99 in seconds))
    print(" ", summarize_output(output))
    if burst_rate:
        print("  burst:", summarize_output(burst.communicate()[0]))
        print("  thousands of entries in each second:", *(f"{rate / 1000:.1f}" for rate in commit_rates))
finally:
    for process in [cluster, *restarted]:
        process.terminate()
        process.wait()
    for node in nodes:
        shutil.rmtree(os.path.dirname(node["marker_directory"]), ignore_errors=True)
    shutil.rmtree(directory)

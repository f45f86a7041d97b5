"""Offers a load of `workload run overload` to nodes that share one core."""
from cluster import *
import resource

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def run_workload(*arguments):
    return subprocess.run([BINARY, "workload", *arguments, "--cluster", CLUSTER + "/cluster.json"], check=True, capture_output=True).stdout


def offer_load(load, operation, rates):
    """Returns the completions of operation in each second, and the report."""
    report = json.loads(run_workload("run", "overload", "--load", load, "--rates", ",".join(map(str, rates)), "--rate", "10", "--warmup", "1s",
                                     "--duration", f"{len(rates)}s", "--pool-timeout", "100ms", "--json"))
    rows = [row.get("completion_counts") or [] for row in report["operations"] if row["operation"] == operation]
    return [sum(sum(row[second:second + 1]) for row in rows) for second in range(len(rates))], report


def misses_overload_goals(load, operation, first_rate):
    """Finds the capacity by a rising rate, and offers four times that. CONTROL=1 offers half of it."""
    run_workload("init", "shop", "--products", "2000")
    connect_node(1, "ALTER ROLE root PASSWORD NULL")
    for node in list_nodes():
        subprocess.run(["taskset", "-a", "-p", "-c", str(max(os.sched_getaffinity(0))), str(node["pid"])], check=True, capture_output=True)
    capacity = max(offer_load(load, operation, [round(first_rate * 1.3**second) for second in range(8)])[0])
    rate = max(capacity // 2 if IS_CONTROL else 4 * capacity, 1)
    counts, report = offer_load(load, operation, [capacity // 2 + 1] + [rate] * 6)
    goodput = sum(counts[2:]) / 5
    refusal_ms = max((failure["p99_ms"] for failure in report.get("failures") or [] if failure["cause"] == "refused by the server"), default=0)
    print(f"capacity {capacity}, offered {rate}, goodput {goodput:.0f} a second; p99 of refusals {refusal_ms:.0f} ms")
    return goodput < 0.8 * min(capacity, rate) or refusal_ms > 500

"""Runs each argument, 'token|alone|fleet,RATE[,VARIABLE=VALUE...]', on a new cluster."""
import os, re, subprocess, sys, time, collections
from cluster import QCOMMIT, start_cluster, wait_for_report
LAST = os.environ.get("LAST_CPU", "31")
for argument in sys.argv[1:]:
    mode, rate, *variables = argument.split(",")
    for name in [name for name in os.environ if name.startswith("X_")]:
        del os.environ[name]
    os.environ.update(("X_" + variable).split("=") for variable in variables)
    is_secure = mode != "fleet"
    seconds = int(os.environ.get("X_S", 8))
    os.environ.update(NODE_CPUS="0-1 2-3 4-5" if is_secure else "0 1 2", STORE_CPUS="6-7")
    with start_cluster(f"--secure={is_secure}") as cluster:
        directory = f"{cluster.directory}/credentials"
        start_time = int(time.time()) + int(os.environ.get("START_DELAY", 3))
        light_flags, flags, curl_flags = "--workload append --rate 500", "--workload fleet --processes 20", []
        if is_secure:
            curl_flags = ["--cacert", f"{directory}/ca.crt", "-H", "Authorization: Bearer " + open(f"{directory}/admin.token").read().strip()]
            open(f"{directory}/g", "wb").write(subprocess.check_output([QCOMMIT, *f"credentials add-token greedy --role read-write --credentials-dir {directory}".split()]))
            time.sleep(1.1)
            light_flags = f"--tls-ca {directory}/ca.crt --token-file {directory}/admin.token --rate 2000"
            flags = f"--tls-ca {directory}/ca.crt --token-file {directory}/{'g' if mode == 'token' else 'admin.token'} --processes 10"
        light = cluster.start_bench(f"{light_flags} --warmup 1s --duration {seconds}s --start-time {start_time - 1}", "8-9", 0.001)
        heavy = cluster.start_bench(f"{flags} --rate {rate} --request-timeout 2s --warmup 0s --duration {seconds}s --start-time {start_time}", f"10-{LAST}", 0.001)
        time.sleep(start_time + 3 - time.time())
        read_ticks = lambda: sum(sum(map(int, open(f"/proc/{node['pid']}/stat").read().split()[13:15])) for node in cluster.nodes)
        url = f"http{'s' * is_secure}://{cluster.nodes[0]['http_address']}"
        ticks = read_ticks()
        if "PROFILE" in os.environ:
            subprocess.run(["curl", "-s", *curl_flags, f"{url}/debug/pprof/profile?seconds={seconds - 3}", "-o", os.environ["PROFILE"]])
        else:
            time.sleep(seconds - 3)
        cores = (read_ticks() - ticks) / 100 / (seconds - 3)
        light, heavy = wait_for_report(light), wait_for_report(heavy)
        page = subprocess.check_output(["curl", "-s", *curl_flags, url + "/metrics"]).decode()
        errors = {code: int(float(count)) // 1000 for code, count in re.findall(r'errors_total\{code="(\w+)"\} (.+)', page) if float(count) > 999}
        received = sum(float(count) for count in re.findall(r'token_requests_total\S* ([\d.e+]+)\n', page))
        print(argument, f"{heavy['commits_per_s']:.0f}/s reads {(heavy['latencies']['tail_read']['count'] - heavy['latencies']['tail_read']['error_count']) // seconds} cores {cores:.1f} {cluster.get_peak_memory_mib()}MiB", heavy["error_counts"], f"lag {heavy['latencies']['scheduling_lag']['p99_ms']:.0f} node0 {received // 1000}k", errors)
        print("  ", *(round(second["commits_per_s"] / 1000) for second in heavy["seconds"]), "| light", light["commit_p50_ms"], light["commit_p99_ms"], light["error_count"], "|", *(round(second["commit_p99_ms"]) for second in light["seconds"]), flush=True)

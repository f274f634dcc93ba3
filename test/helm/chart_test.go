package helm

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
)

const (
	domain = "qcommit-nodes." + namespace + ".svc.cluster.local"
	// observationTime covers several iterations of the rollout controller, in which it must stop no node.
	observationTime = 5 * time.Second
	sessionCount    = 24
)

var (
	threeNodes = []string{"qcommit-a-0", "qcommit-b-0", "qcommit-c-0"}
	sixNodes   = slices.Concat(threeNodes, []string{"qcommit-a-1", "qcommit-b-1", "qcommit-c-1"})
)

// release is the installed chart.
type release struct {
	*kubelet
	tls *tls.Config
}

func (r *release) upgradeChart(flags string) {
	r.t.Helper()
	r.requireSuccess("helm upgrade qcommit ./chart --reuse-values " + flags)
}

func installChart(t *testing.T, hostsPath string) *release {
	c := startControlPlane(t)
	podIPs, hosts, network := map[string]string{}, "", fmt.Sprintf("127.%d.%d", 1+rand.N(250), rand.N(250))
	for index, name := range sixNodes {
		podIPs[name] = fmt.Sprintf("%s.%d", network, index+1)
		hosts += podIPs[name] + " " + name + "." + domain + "\n"
	}
	store, err := fakestore.Start(fakestore.Options{})
	requireNoError(t, err, os.WriteFile(hostsPath, []byte(hosts), 0o600))
	t.Cleanup(store.Close)
	chart, err := filepath.Abs("../../deploy/helm/qcommit")
	requireNoError(t, err, os.CopyFS(filepath.Join(c.directory, "chart"), os.DirFS(chart)))
	c.requireSuccess(`qcommit credentials --hosts '*.` + domain + `'
		kubectl create secret generic qcommit-credentials --from-file=credentials/{ca.crt,node.crt,node.key,tokens.json}
		kubectl create secret generic qcommit-store --from-literal=QCOMMIT_STORE='s3://qcommit?endpoint=` +
		store.Endpoint() + `'
		helm install qcommit ./chart --set image=` + brokenImage + ` --set 'zones={zone-a,zone-b,zone-c}' \
			--set storageClassName=zonal,minReadySeconds=1,shutdownDelay=500ms`)
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "node.qcommit.internal"}
	config.RootCAs.AppendCertsFromPEM([]byte(c.requireSuccess("cat credentials/ca.crt")))
	return &release{kubelet: startKubelet(c, podIPs, config.Clone()), tls: config}
}

// runInPod runs qcommit with the environment of the first pod.
func (r *release) runInPod(arguments ...string) ([]byte, error) {
	processes, _ := r.getProcesses()
	process := processes[threeNodes[0]]
	if process == nil {
		return nil, fmt.Errorf("%s does not exist", threeNodes[0])
	}
	command, err := r.newContainerCommand(r.t.Context(), process.pod, arguments)
	if err != nil {
		return nil, err
	}
	output, err := command.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("qcommit %v: %w: %s", arguments, err, output)
	}
	return output, nil
}

func (r *release) waitForOutput(script, expected string) {
	r.t.Helper()
	waitUntil(r.t, func() error {
		output, err := r.runScript(script)
		if err == nil && output != expected {
			return fmt.Errorf("%s printed %q, expected %q", script, output, expected)
		}
		return err
	})
}

// waitForPods waits until each StatefulSet has podCount updated pods, of which readyCount are ready.
func (r *release) waitForPods(podCount, readyCount int) {
	r.t.Helper()
	r.waitForOutput(`kubectl get statefulsets -o go-template='{{range .items}}`+
		`{{eq .metadata.generation .status.observedGeneration}} {{.status.replicas}} {{.status.updatedReplicas}} `+
		`{{or .status.readyReplicas 0}};{{end}}'`,
		strings.Repeat(fmt.Sprintf("true %d %[1]d %d;", podCount, readyCount), len(zones)))
}

// waitUntilHealthy requires that the members are exactly the pods with names, each in the zone of its host.
func (r *release) waitUntilHealthy(names []string) {
	r.t.Helper()
	r.waitForPods(len(names)/len(zones), len(names)/len(zones))
	waitUntil(r.t, func() error {
		var status struct {
			Nodes []struct{ Address, Zone string }
		}
		output, err := r.runInPod("status", "--json")
		if err != nil {
			return err
		}
		if err := json.Unmarshal(output, &status); err != nil || len(status.Nodes) != len(names) {
			return fmt.Errorf("the nodes are %v, expected %v; error: %w", status.Nodes, names, err)
		}
		processes, _ := r.getProcesses()
		for _, node := range status.Nodes {
			name, _, _ := strings.Cut(node.Address, ".")
			if p := processes[name]; p == nil || !strings.HasPrefix(p.Spec.NodeName, "host"+node.Zone[len("zone"):]) {
				return fmt.Errorf("%s has the zone %q, expected that of its host", name, node.Zone)
			}
		}
		return nil
	})
	r.waitForBudget(len(names)-1, 1)
}

func (r *release) waitForBudget(minAvailable, allowedCount int) {
	r.t.Helper()
	r.waitForOutput("kubectl get pdb qcommit -o jsonpath='{.status.desiredHealthy} {.status.disruptionsAllowed}'",
		fmt.Sprint(minAvailable, allowedCount))
}

func formatEviction(name string) string {
	return `echo '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "` + name + `"}}' |
		kubectl create --raw ` + podsPath + "/" + name + "/eviction -f -"
}

func (r *release) requireRefusal(script, expected string) {
	r.t.Helper()
	if _, err := r.runScript(script); !strings.Contains(strings.TrimPrefix(fmt.Sprint(err), script), expected) {
		r.t.Fatalf("%s has the error %v, expected %q", script, err, expected)
	}
}

// expectStops fails unless action stops exactly expectedCount running nodes.
func (r *release) expectStops(expectedCount int, action func()) {
	r.t.Helper()
	_, countBefore := r.getProcesses()
	action()
	if _, count := r.getProcesses(); count-countBefore != expectedCount {
		r.t.Fatalf("%d running nodes were stopped, expected %d", count-countBefore, expectedCount)
	}
}

// startLoad commits to all sessions until the returned function is called, which reads every commit back.
func (r *release) startLoad() (finishAndVerify func()) {
	options := client.Options{TLS: r.tls, Token: r.requireSuccess("cat credentials/admin.token")}
	for _, name := range threeNodes {
		options.Endpoints = append(options.Endpoints, name+"."+domain+":7400")
	}
	cluster, err := client.New(options)
	requireNoError(r.t, err)
	var writers sync.WaitGroup
	var isFinished atomic.Bool
	var totalCount atomic.Int64
	for index := range sessionCount {
		writers.Go(func() {
			count, err := commitAndVerify(cluster, fmt.Sprint("chat/", index), &isFinished)
			if totalCount.Add(int64(count)); err != nil {
				r.t.Errorf("session %d after %d commits: %v", index, count, err)
			}
		})
	}
	return func() {
		isFinished.Store(true)
		writers.Wait()
		cluster.Close()
		r.t.Logf("%d commits", totalCount.Load())
	}
}

func commitAndVerify(cluster *client.Client, sessionID string, isFinished *atomic.Bool) (count int, _ error) {
	for ; !isFinished.Load(); count++ {
		request := &client.CommitRequest{SessionId: sessionID, Messages: [][]byte{fmt.Append(nil, count)}}
		if _, err := cluster.Commit(context.Background(), request); err != nil {
			return count, err
		}
		time.Sleep(50 * time.Millisecond)
	}
	index := 0
	for page, err := range cluster.ReadPages(context.Background(), &client.ReadRequest{SessionId: sessionID}) {
		if err != nil {
			return count, err
		}
		for _, message := range page.Messages {
			if string(message) != fmt.Sprint(index) {
				return count, fmt.Errorf("message %d is %q", index, message)
			}
			index++
		}
	}
	if index != count {
		return count, fmt.Errorf("the session has %d messages", index)
	}
	return count, nil
}

// The steps share one cluster under load. In all of them, no commit may fail, and kubelet.checkDisruption applies.
func TestChart(t *testing.T) {
	hostsPath := os.Getenv("QCOMMIT_CHART_HOSTS_FILE")
	if hostsPath == "" {
		t.Skip("scripts/test-chart runs this test")
	}
	r := installChart(t, hostsPath)
	r.waitForPods(1, 0)
	r.upgradeChart("--set image=qcommit:test") // A first installation with a mistake can be corrected.
	r.waitForPods(1, 0)
	waitUntil(t, func() error { _, err := r.runInPod("init", "--wait=1m"); return err })
	r.waitUntilHealthy(threeNodes)
	r.requireNodes(threeNodes...)
	defer r.startLoad()()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"a rollout beside drains", r.testRolloutBesideDrains},
		{"a rollout beside a failed host", r.testFailedHost},
		{"a broken image", r.testBrokenImage},
		{"a pod that cannot be created", r.testMissingPod},
		{"scaling", r.testScaling},
	} {
		startTime := time.Now()
		t.Log("testing", step.name)
		step.run()
		r.waitUntilHealthy(threeNodes)
		t.Log("passed in", time.Since(startTime).Round(time.Second))
	}
}

func (r *release) testRolloutBesideDrains() {
	processes, _ := r.getProcesses()
	hosts := []string{processes["qcommit-b-0"].Spec.NodeName, processes["qcommit-c-0"].Spec.NodeName}
	var drains sync.WaitGroup
	defer drains.Wait()
	for _, host := range hosts {
		drains.Go(func() {
			if _, err := r.runScript("kubectl drain --delete-emptydir-data --timeout 2m " + host); err != nil {
				r.t.Error(err)
			}
		})
	}
	r.requireSuccess("kubectl rollout restart statefulset")
	drains.Wait()
	r.requireSuccess("kubectl uncordon " + strings.Join(hosts, " "))
}

// testFailedHost starts while the pod of the failed host is still ready, as it is for most of a minute in Kubernetes.
func (r *release) testFailedHost() {
	const failed = "qcommit-c-0"
	r.expectStops(0, func() {
		r.changeProcess(failed, func(p *podProcess) { p.hasHostFailed = true; p.sendSignal(syscall.SIGSTOP) })
		r.upgradeChart("--set podAnnotations.step=failed-host")
		r.waitForBudget(3, 0)
		r.requireRefusal(formatEviction("qcommit-a-0"), "disruption budget")
		time.Sleep(observationTime)
		r.changeProcess(failed, func(p *podProcess) {
			p.isReady = false
			requireNoError(r.t, r.reportStatus(r.t.Context(), p))
		})
		r.waitForBudget(2, 0)
		r.requireRefusal(formatEviction("qcommit-a-0"), "disruption budget")
		time.Sleep(observationTime)
	})
	r.changeProcess(failed, func(p *podProcess) { p.sendSignal(syscall.SIGKILL); <-p.exited; p.hasHostFailed = false })
}

func (r *release) testBrokenImage() {
	r.expectStops(1, func() {
		// The rollout controller keeps its image, so that only its rules can stop the rollout.
		r.requireSuccess("kubectl set image statefulset --all qcommit=" + brokenImage)
		r.waitForBudget(2, 0)
		r.requireRefusal(formatEviction("qcommit-b-0"), "disruption budget")
		time.Sleep(observationTime)
		r.upgradeChart("--force-conflicts")
		r.waitUntilHealthy(threeNodes)
	})
}

func (r *release) testMissingPod() {
	r.requireSuccess("kubectl create quota no-pods --hard pods=0")
	r.waitForOutput("kubectl get quota no-pods -o jsonpath='{.status.hard.pods}'", "0")
	waitUntil(r.t, func() error { _, err := r.runScript(formatEviction("qcommit-a-0")); return err })
	r.waitForOutput("kubectl get pod qcommit-a-0 --ignore-not-found -o name", "")
	r.waitForOutput("kubectl get pdb qcommit -o jsonpath='{.status.expectedPods}'", "2")
	r.requireRefusal(formatEviction("qcommit-b-0"), "disruption budget")
	r.requireSuccess("kubectl delete quota no-pods")
}

func (r *release) testScaling() {
	r.expectStops(0, func() {
		r.upgradeChart("--set nodesPerZone=2")
		r.waitUntilHealthy(sixNodes)
		r.requireNodes(sixNodes...)
		r.upgradeChart("")
		r.requireSuccess("helm get manifest qcommit | kubectl apply -f -")
		r.requireRefusal("kubectl scale statefulset --all --replicas 1", "nodesPerZone")
		r.requireRefusal("kubectl scale statefulset qcommit-a --replicas 0", "nodesPerZone")
		r.requireRefusal("helm get manifest qcommit | kubectl replace -f -", "nodesPerZone")
		time.Sleep(observationTime)
		r.waitUntilHealthy(sixNodes)
	})
	// Old values must not delete three pods at once. Status would keep the nodes of such pods as dead.
	r.requireNodes(threeNodes...)
	r.expectStops(3, func() {
		r.upgradeChart("--set nodesPerZone=1 --force-conflicts")
		r.waitUntilHealthy(threeNodes)
	})
}

package helm

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/rollout"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

const (
	namespace    = "test"
	hostsPerZone = 3
	waitTimeout  = 90 * time.Second
)

var zones = []string{"a", "b", "c"}

// controlPlane is etcd, an API server, a scheduler and a controller manager, with hosts and volumes in three zones.
type controlPlane struct {
	t                  *testing.T
	directory, address string
	api                *rollout.API
	ports              devcluster.PortReservations
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(200 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) || t.Failed() {
			t.Fatal(err)
		}
	}
}

// newCommand returns a command that sees no configuration of the user, and ends with the test's process.
func (c *controlPlane) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(name, arguments...)
	command.Dir, command.SysProcAttr = c.directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = slices.Concat(devcluster.FakeStoreEnvironment, []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + c.directory, "KUBECONFIG=" + filepath.Join(c.directory, "kubeconfig"),
		"GOMAXPROCS=2",
	})
	return command
}

func (c *controlPlane) runScript(script string) (string, error) {
	output, err := c.newCommand("bash", "-eo", "pipefail", "-c", script).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func (c *controlPlane) requireSuccess(script string) string {
	c.t.Helper()
	output, err := c.runScript(script)
	requireNoError(c.t, err)
	return output
}

// startLogged appends the output of command to NAME.log.
func (c *controlPlane) startLogged(name string, command *exec.Cmd) error {
	log, err := os.OpenFile(filepath.Join(c.directory, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	return command.Start()
}

func (c *controlPlane) startDaemon(commandLine string) {
	words := strings.Fields(commandLine)
	command := c.newCommand(words[0], words[1:]...)
	requireNoError(c.t, c.startLogged(words[0], command))
	c.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() }) // Wait reports the kill.
}

func (c *controlPlane) allocateAddress() string {
	address, err := c.ports.AllocateAddress()
	requireNoError(c.t, err)
	return address
}

func startControlPlane(t *testing.T) *controlPlane {
	c := &controlPlane{t: t, directory: t.TempDir()}
	t.Cleanup(c.ports.ReleaseAll)
	t.Cleanup(func() {
		if t.Failed() {
			output, _ := c.runScript("tail -n 5 etcd.log kube-*.log; tail -n 25 pod-*.log || true")
			t.Log(output)
		}
	})
	c.address = c.allocateAddress()
	etcdURL, peerURL := "http://"+c.allocateAddress(), "http://"+c.allocateAddress()
	_, port, _ := net.SplitHostPort(c.address)
	c.requireSuccess("echo admin-token > token; echo admin-token,admin,1,system:masters > tokens.csv")
	c.startDaemon("etcd --data-dir etcd --listen-client-urls " + etcdURL + " --advertise-client-urls " + etcdURL +
		" --listen-peer-urls " + peerURL + " --initial-advertise-peer-urls " + peerURL +
		" --initial-cluster default=" + peerURL)
	// The key that the API server generates for its certificate also signs the tokens of service accounts.
	c.startDaemon("kube-apiserver --etcd-servers " + etcdURL + " --secure-port " + port + `
		--bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none --cert-dir .
		--authorization-mode RBAC --token-auth-file tokens.csv --service-cluster-ip-range 10.96.0.0/24
		--service-account-issuer qcommit-test --service-account-key-file apiserver.key
		--service-account-signing-key-file apiserver.key --disable-admission-plugins TaintNodesByCondition`)
	c.requireSuccess(`kubectl config set-cluster test --server https://` + c.address + ` --certificate-authority ca.crt
		kubectl config set-credentials admin --token admin-token
		kubectl config set-context test --cluster test --user admin --namespace ` + namespace + `
		kubectl config use-context test; ln -s apiserver.crt ca.crt`)
	waitUntil(t, func() error { _, err := c.runScript("kubectl get --raw /readyz"); return err })
	const clientFlags = " --kubeconfig kubeconfig --secure-port 0 --leader-elect=false"
	c.startDaemon("kube-scheduler" + clientFlags)
	c.startDaemon("kube-controller-manager" + clientFlags + " --controllers statefulset,deployment,replicaset," +
		"disruption,serviceaccount,persistentvolume-binder,pvc-protection,resourcequota,garbagecollector")
	var err error
	c.api, err = rollout.NewAPI(c.address, c.directory)
	requireNoError(t, err)
	c.createInfrastructure()
	return c
}

// createInfrastructure makes each volume usable on every host of its zone, like a cloud's block storage.
func (c *controlPlane) createInfrastructure() {
	objects := []string{
		`{apiVersion: v1, kind: Namespace, metadata: {name: ` + namespace +
			`, labels: {pod-security.kubernetes.io/enforce: restricted}}}`,
		`{apiVersion: storage.k8s.io/v1, kind: StorageClass, metadata: {name: zonal},
		  provisioner: kubernetes.io/no-provisioner, volumeBindingMode: WaitForFirstConsumer}`,
	}
	for _, zone := range zones {
		for index := range hostsPerZone {
			objects = append(objects, fmt.Sprintf(`{apiVersion: v1, kind: Node, metadata: {name: host-%s%d,
			  labels: {kubernetes.io/hostname: host-%[1]s%[2]d, topology.kubernetes.io/zone: zone-%[1]s}},
			  status: {capacity: {cpu: 8, memory: 16Gi, pods: 10}}}`, zone, index),
				fmt.Sprintf(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: volume-%s%d}, spec: {
			  storageClassName: zonal, capacity: {storage: 1Ti}, accessModes: [ReadWriteOnce], local: {path: /unused},
			  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [
			  {key: topology.kubernetes.io/zone, operator: In, values: [zone-%[1]s]}]}]}}}}`, zone, index))
		}
	}
	manifest := "# The comment keeps kubectl from reading JSON.\n" + strings.Join(objects, "\n---\n")
	c.requireSuccess("kubectl create -f - <<'END'\n" + strings.ReplaceAll(manifest, "\t", " ") + "\nEND")
}

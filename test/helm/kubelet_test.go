package helm

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	podsPath = "/api/v1/namespaces/" + namespace + "/pods"
	// brokenImage exits at its start.
	brokenImage = "qcommit:broken"
)

type object = map[string]any

type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName, ServiceAccountName string
		Containers                   []container
		Volumes                      []struct {
			Name                  string
			Secret                struct{ SecretName string }
			PersistentVolumeClaim struct{ ClaimName string }
		}
	}
}

type container struct {
	Name, Image string
	Args        []string
	Env         []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	EnvFrom        []struct{ SecretRef struct{ Name string } }
	VolumeMounts   []struct{ Name, MountPath string }
	ReadinessProbe struct {
		HTTPGet                         struct{ Path string }
		PeriodSeconds, FailureThreshold int
	}
}

// podProcess runs the container of one pod.
type podProcess struct {
	pod
	// command is nil for brokenImage.
	command       *exec.Cmd
	exited        chan struct{}
	isReady       bool
	isStopping    bool
	hasHostFailed bool
	failureCount  int
	probeTime     time.Time
	// reportedState is the last one that the API server has accepted.
	reportedState string
}

func (p *podProcess) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *podProcess) isNode() bool { return p.Metadata.Labels["app.kubernetes.io/component"] == "node" }

// kubelet runs the scheduled pods of all hosts as processes, each node at a loopback address of its own.
type kubelet struct {
	*controlPlane
	podIPs map[string]string
	probes *http.Client

	mutex     sync.Mutex // guards the fields below
	processes map[string]*podProcess
	// requiredNodes has the pods of which at most one may be down when Kubernetes stops a running one.
	requiredNodes []string
	stopCount     int
}

func startKubelet(c *controlPlane, podIPs map[string]string, probeTLS *tls.Config) *kubelet {
	k := &kubelet{
		controlPlane: c, podIPs: podIPs, processes: map[string]*podProcess{},
		probes: &http.Client{Timeout: time.Second, Transport: &http.Transport{TLSClientConfig: probeTLS}},
	}
	var loop sync.WaitGroup
	loop.Go(func() {
		for ctx := c.t.Context(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if err := k.syncPods(ctx); err != nil && ctx.Err() == nil {
				c.t.Log("kubelet:", err)
			}
		}
	})
	c.t.Cleanup(func() {
		loop.Wait()
		for _, process := range k.processes {
			process.sendSignal(syscall.SIGKILL)
			<-process.exited
		}
	})
	return k
}

func (p *podProcess) sendSignal(signal syscall.Signal) {
	if p.isRunning() {
		_ = p.command.Process.Signal(signal) // It may just have exited.
	}
}

func (k *kubelet) syncPods(ctx context.Context) error {
	var list struct{ Items []pod }
	if err := k.api.Call(ctx, http.MethodGet, podsPath, nil, &list); err != nil {
		return err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var errs []error
	for _, p := range list.Items {
		process := k.processes[p.Metadata.Name]
		switch {
		case p.Spec.NodeName == "", process != nil && process.hasHostFailed:
		case p.Metadata.DeletionTimestamp != "":
			errs = append(errs, k.terminatePod(ctx, p, process))
		case process == nil:
			errs = append(errs, k.startPod(ctx, p))
		default:
			k.probeReadiness(process)
			errs = append(errs, k.reportStatus(ctx, process))
		}
	}
	return errors.Join(errs...)
}

// checkDisruption is the property under test. It uses the processes, and no opinion of qcommit or Kubernetes.
func (k *kubelet) checkDisruption(stopped string) {
	k.stopCount++
	for _, name := range k.requiredNodes {
		other := k.processes[name]
		if name != stopped && (other == nil || !other.isRunning() || other.isStopping || other.hasHostFailed) {
			k.t.Errorf("%s was stopped while %s was down", stopped, name)
		}
	}
}

func (k *kubelet) terminatePod(ctx context.Context, p pod, process *podProcess) error {
	if process != nil && process.isRunning() {
		if !process.isStopping && process.isNode() {
			k.checkDisruption(p.Metadata.Name)
		}
		if !process.isStopping {
			process.isStopping = true
			process.sendSignal(syscall.SIGTERM)
		}
		return nil
	}
	delete(k.processes, p.Metadata.Name)
	return k.api.Call(ctx, http.MethodDelete, podsPath+"/"+p.Metadata.Name,
		object{"gracePeriodSeconds": 0, "preconditions": object{"uid": p.Metadata.UID}}, nil)
}

func (k *kubelet) startPod(ctx context.Context, p pod) (err error) {
	process := &podProcess{pod: p, exited: make(chan struct{})}
	if spec := p.Spec.Containers[0]; spec.Image == brokenImage {
		close(process.exited)
	} else if process.command, err = k.newContainerCommand(ctx, p, spec.Args); err != nil {
		return err
	} else if err := k.startLogged("pod-"+p.Metadata.Name, process.command); err != nil {
		return err
	} else {
		go func() { _ = process.command.Wait(); close(process.exited) }()
	}
	k.processes[p.Metadata.Name] = process
	return nil
}

func (k *kubelet) readSecret(ctx context.Context, name string) (map[string][]byte, error) {
	var secret struct{ Data map[string][]byte }
	err := k.api.Call(ctx, http.MethodGet, "/api/v1/namespaces/"+namespace+"/secrets/"+name, nil, &secret)
	return secret.Data, err
}

// mountVolumes returns pairs of a path in the container and the directory that replaces it.
func (k *kubelet) mountVolumes(ctx context.Context, p pod) (replacements []string, err error) {
	directories := map[string]string{}
	for _, volume := range p.Spec.Volumes {
		directory, files := filepath.Join(k.directory, p.Metadata.UID, volume.Name), map[string][]byte{}
		switch {
		case volume.PersistentVolumeClaim.ClaimName != "":
			directory = filepath.Join(k.directory, volume.PersistentVolumeClaim.ClaimName)
		case volume.Secret.SecretName != "":
			files, err = k.readSecret(ctx, volume.Secret.SecretName)
		case strings.HasPrefix(volume.Name, "kube-api-access"):
			token, tokenError := k.runScript("kubectl create token " + p.Spec.ServiceAccountName)
			authority, readError := os.ReadFile(filepath.Join(k.directory, "ca.crt"))
			files["token"], files["ca.crt"], err = []byte(token), authority, errors.Join(tokenError, readError)
		}
		err = errors.Join(err, os.MkdirAll(directory, 0o700))
		for name, content := range files {
			err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
		if directories[volume.Name] = directory; err != nil {
			return nil, err
		}
	}
	for _, mount := range p.Spec.Containers[0].VolumeMounts {
		replacements = append(replacements, "="+mount.MountPath, "="+directories[mount.Name])
	}
	return replacements, nil
}

// newContainerCommand also serves as kubectl exec.
func (k *kubelet) newContainerCommand(ctx context.Context, p pod, arguments []string) (*exec.Cmd, error) {
	replacements, err := k.mountVolumes(ctx, p)
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(k.address)
	// The image's variables and the binary's defaults name paths and addresses, which must be replaced too.
	variables := map[string]string{
		"QCOMMIT_DATA_DIR": "/data", "QCOMMIT_SERVICE_ACCOUNT_DIR": "/var/run/secrets/kubernetes.io/serviceaccount",
		"QCOMMIT_LISTEN":      k.podIPs[p.Metadata.Name] + ":7400",
		"QCOMMIT_HTTP_LISTEN": k.podIPs[p.Metadata.Name] + ":7401",
		"QCOMMIT_ALLOW_TMPFS": "true", "KUBERNETES_SERVICE_HOST": host, "KUBERNETES_SERVICE_PORT": port,
	}
	for _, source := range p.Spec.Containers[0].EnvFrom {
		secret, err := k.readSecret(ctx, source.SecretRef.Name)
		if err != nil {
			return nil, err
		}
		for name, value := range secret {
			variables[name] = string(value)
		}
	}
	for _, variable := range p.Spec.Containers[0].Env {
		variables[variable.Name] = variable.Value
		if variable.ValueFrom.FieldRef.FieldPath == "metadata.name" {
			variables[variable.Name] = p.Metadata.Name
		}
		replacements = append(replacements, "$("+variable.Name+")", variables[variable.Name])
	}
	replacer, command := strings.NewReplacer(replacements...), k.newCommand("qcommit")
	for _, argument := range arguments {
		command.Args = append(command.Args, replacer.Replace(argument))
	}
	for name, value := range variables {
		command.Env = append(command.Env, replacer.Replace(name+"="+value))
	}
	return command, nil
}

func (k *kubelet) probeReadiness(process *podProcess) {
	probe := process.Spec.Containers[0].ReadinessProbe
	if !process.isRunning() || probe.HTTPGet.Path == "" {
		process.isReady = process.isRunning()
		return
	}
	if time.Since(process.probeTime) < time.Duration(probe.PeriodSeconds)*time.Second {
		return
	}
	process.probeTime = time.Now()
	process.failureCount++
	url := "https://" + k.podIPs[process.Metadata.Name] + ":7401" + probe.HTTPGet.Path
	if response, err := k.probes.Get(url); err == nil {
		response.Body.Close()
		if response.StatusCode == http.StatusOK {
			process.isReady, process.failureCount = true, 0
		}
	}
	process.isReady = process.isReady && process.failureCount < probe.FailureThreshold
}

func (k *kubelet) reportStatus(ctx context.Context, process *podProcess) error {
	state, readiness := object{"waiting": object{"reason": "CrashLoopBackOff"}}, "False"
	if process.isRunning() {
		state = object{"running": object{}}
	}
	if process.isReady {
		readiness = "True"
	}
	if summary := fmt.Sprint(state, readiness); summary != process.reportedState {
		spec := process.Spec.Containers[0]
		path := podsPath + "/" + process.Metadata.Name + "/status"
		if err := k.api.Call(ctx, http.MethodPatch, path, object{"status": object{
			"phase":      "Running",
			"conditions": []object{{"type": "Ready", "status": readiness, "lastTransitionTime": time.Now()}},
			"containerStatuses": []object{
				{"name": spec.Name, "image": spec.Image, "ready": process.isReady, "state": state},
			},
		}}, nil); err != nil {
			return err
		}
		process.reportedState = summary
	}
	return nil
}

// changeProcess calls change while the pods do not change.
func (k *kubelet) changeProcess(name string, change func(*podProcess)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	change(k.processes[name])
}

func (k *kubelet) getProcesses() (processes map[string]*podProcess, stopCount int) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return maps.Clone(k.processes), k.stopCount
}

func (k *kubelet) requireNodes(names ...string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.requiredNodes = names
}

package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 20 * time.Second
	// logTailSize is the number of log bytes that an exit error includes.
	logTailSize = 2048
)

// Process is a child process that can be started again after it has exited. Its methods are safe
// for concurrent use.
type Process struct {
	name        string
	logPath     string
	command     []string
	access      access
	environment []string
	cpus        []int

	mutex   sync.Mutex // guards current
	current *execution
}

// execution is one run of a Process.
type execution struct {
	process   *os.Process
	logOffset int64
	exited    chan struct{}
	// waitError is valid once exited is closed.
	waitError error
}

// Start starts the process, whose output is appended to LogPath. extraArguments apply to this run only.
func (p *Process) Start(extraArguments ...string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil && !p.current.hasExited() {
		return fmt.Errorf("%s is already running with PID %d", p.name, p.current.process.Pid)
	}
	logFile, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	logOffset, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	command := exec.Command(p.command[0], OverrideFlags(p.command[1:], extraArguments...)...)
	command.Env, command.Stdout, command.Stderr = p.environment, logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	next := &execution{logOffset: logOffset, exited: make(chan struct{})}
	started := make(chan error)
	go next.runCommand(command, p.cpus, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.current = next
	return nil
}

// runCommand owns one thread for the child's lifetime, because the child inherits that thread's CPU
// affinity and receives its parent-death signal when that thread exits.
func (e *execution) runCommand(command *exec.Cmd, cpus []int, started chan<- error) {
	runtime.LockOSThread()
	err := setThreadAffinity(cpus)
	if err == nil {
		err = command.Start()
	}
	e.process = command.Process
	started <- err
	if err == nil {
		e.waitError = command.Wait()
		close(e.exited)
	}
}

func (e *execution) hasExited() bool {
	select {
	case <-e.exited:
		return true
	default:
		return false
	}
}

func (p *Process) getExecution() *execution {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

// LogPath returns the file that holds the output of all runs.
func (p *Process) LogPath() string { return p.logPath }

// PID returns the process ID of the latest run, or 0 before the first.
func (p *Process) PID() int {
	if current := p.getExecution(); current != nil {
		return current.process.Pid
	}
	return 0
}

// GetExitError returns nil while the process runs, and otherwise its exit status and last output.
func (p *Process) GetExitError() error {
	current := p.getExecution()
	if current == nil {
		return fmt.Errorf("%s has not been started", p.name)
	}
	if !current.hasExited() {
		return nil
	}
	cause := current.waitError
	if cause == nil {
		cause = errors.New("exit status 0")
	}
	return fmt.Errorf("%s exited (%w); the end of %s:\n%s",
		p.name, cause, p.logPath, readLogTail(p.logPath, current.logOffset))
}

func readLogTail(path string, offset int64) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	buffer := make([]byte, logTailSize)
	length, _ := file.ReadAt(buffer, max(offset, size-logTailSize))
	return strings.TrimSpace(string(buffer[:length]))
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	current := p.sendSignal(syscall.SIGKILL)
	if current != nil {
		<-current.exited
	}
}

// Stop sends SIGTERM and waits for the exit. It kills the process and returns an error if the
// process does not exit within stopTimeout.
func (p *Process) Stop() error {
	current := p.sendSignal(syscall.SIGTERM)
	if current == nil {
		return nil
	}
	p.Resume()
	select {
	case <-current.exited:
		return nil
	case <-time.After(stopTimeout):
		p.Kill()
		return fmt.Errorf("%s did not exit within %v of SIGTERM and was killed; see %s", p.name, stopTimeout, p.logPath)
	}
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal syscall.Signal) *execution {
	current := p.getExecution()
	if current != nil {
		_ = current.process.Signal(signal) // It fails only if the process has exited.
	}
	return current
}

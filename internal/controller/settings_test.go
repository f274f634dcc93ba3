package controller_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (m *machine) restartWithRetention(retention time.Duration) {
	m.kill()
	m.retentionFlag = retention
	m.start()
}

func newRetentionChange(revision uint64, retention time.Duration) *pb.ChangeSettingsRequest {
	values := clustersettings.GetDefaults()
	values.Retention = retention
	return &pb.ChangeSettingsRequest{Settings: values.ToProto(revision), IsDeletionConfirmed: true}
}

func (c *testCluster) changeRetention(revision uint64, retention time.Duration) {
	c.Helper()
	if _, err := c.getAgent().ChangeSettings(c.ctx, newRetentionChange(revision, retention)); err != nil {
		c.Fatal(err)
	}
}

// expectRetention checks every running node after two report intervals.
func (c *testCluster) expectRetention(expected time.Duration) {
	c.Helper()
	c.sleep(2 * time.Second)
	for _, m := range c.machines {
		if m.node != nil && m.node.GetClusterSettings().Retention != expected {
			c.Fatalf("%s has the settings %+v, expected a retention of %v",
				m.address, m.node.GetClusterSettings(), expected)
		}
	}
}

func (c *testCluster) waitUntilSessionsExpire() {
	c.Helper()
	c.callLeaders(func(leader backend.Backend, sessionID string) error {
		_, err := leader.Read(c.ctx, &pb.ReadRequest{SessionId: sessionID})
		if failure, _ := errors.AsType[*pb.Error](err); failure.GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			return fmt.Errorf("got error %w, expected not_found", err)
		}
		return nil
	})
}

func (c *testCluster) emptyAllDisks() {
	for _, m := range c.machines {
		m.kill()
	}
	for _, m := range c.machines {
		m.removeData()
		m.start()
	}
}

func (c *testCluster) restoreWithMissingData() (*pb.InitializeResponse, error) {
	request := &pb.InitializeRequest{Restore: true, AllowMissingData: true, WaitMs: 3000}
	for _, m := range c.machines {
		request.Addresses = append(request.Addresses, m.address)
	}
	return c.getAgent().Initialize(c.ctx, request)
}

func (c *testCluster) restoreOnEmptyDisks() {
	c.Helper()
	c.emptyAllDisks()
	if _, err := c.initialize(true); err != nil {
		c.Fatal(err)
	}
}

func TestInitTakesFlagsOfMajorityAndStatusNamesTheOtherNode(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		for index, retention := range []time.Duration{time.Second, time.Minute, time.Minute} {
			c.machines[index].restartWithRetention(retention)
		}
		if _, err := c.initialize(false); err != nil {
			c.Fatal(err)
		}
		c.commitToSessions()
		c.sleep(50 * time.Second)
		c.checkSessions(1)
		status := c.getStatus()
		if !slices.Equal(getProblemCodes(status), []string{"flag_ignored"}) {
			c.Fatalf("got problems %v, expected flag_ignored", status.Problems)
		}
		c.expectError(errors.New(status.Problems[0].Message), ": node00:1 has --retention 1s, the cluster has 1m.")
		c.sleep(30 * time.Second)
		c.waitUntilSessionsExpire()
	})
}

func TestInvalidUnconfirmedAndConcurrentChangesAreRefused(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.changeRetention(2, time.Hour)
		c.changeRetention(2, time.Hour) // A repetition succeeds.
		unconfirmed, overflowing := newRetentionChange(3, time.Minute), newRetentionChange(3, 0)
		unconfirmed.IsDeletionConfirmed = false
		overflowing.Settings.RetentionMs = 1<<64/1_000_000 + 5000
		for _, test := range []struct {
			request  *pb.ChangeSettingsRequest
			expected string
		}{
			{unconfirmed, "is_deletion_confirmed"},
			{overflowing, "--retention exceeds"},
			{newRetentionChange(2, time.Minute), "another change came first"},
			{newRetentionChange(3, -time.Second), "--retention is -1s"},
			{&pb.ChangeSettingsRequest{}, "--erase-deadline is 0s"},
		} {
			_, err := c.getAgent().ChangeSettings(c.ctx, test.request)
			c.expectError(err, test.expected)
		}
		c.expectRetention(time.Hour)
	})
}

func TestNodeKnowsSettingsAfterRestartWithoutController(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		// The map file is written at most every 5 s, so it lacks the second change.
		c.sleep(6 * time.Second)
		c.changeRetention(2, time.Hour)
		c.expectRetention(time.Hour)
		c.changeRetention(3, 2*time.Hour)
		c.expectRetention(2 * time.Hour)
		m := c.findMachineOutsideController()
		for _, stopped := range c.machines {
			stopped.kill()
		}
		m.retentionFlag = time.Second
		m.start()
		c.expectRetention(2 * time.Hour)
	})
}

func (c *testCluster) findMachineOutsideController() *machine {
	addresses := c.getStatus().Controller.Addresses
	isOutside := func(m *machine) bool { return !slices.Contains(addresses, m.address) }
	return c.machines[slices.IndexFunc(c.machines, isOutside)]
}

func TestNodeThatMissedLongerRetentionDeletesNothing(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		c.changeRetention(2, 40*time.Second)
		c.expectRetention(40 * time.Second)
		m := c.findMachineOutsideController()
		leader := c.findMachine(c.getStatus().Controller.LeaderAddress)
		c.getDelay = func(channel transport.Channel, _, _ string) time.Duration {
			if channel == transport.Control {
				return -1
			}
			return time.Millisecond
		}
		if _, err := leader.node.Agent().ChangeSettings(c.ctx, newRetentionChange(3, 0)); err != nil {
			c.Fatal(err)
		}
		c.sleep(70 * time.Second)
		if retention := m.node.GetClusterSettings().Retention; retention == 0 {
			c.Fatalf("%s received the change without the control channel", m.address)
		}
		c.getDelay = func(transport.Channel, string, string) time.Duration { return time.Millisecond }
		c.sleep(20 * time.Second)
		c.checkSessions(1)
	})
}

func TestRestoreKeepsSettingsAndIgnoresFlags(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.changeRetention(2, time.Hour)
		for _, m := range c.machines {
			m.retentionFlag = time.Second
		}
		c.restoreOnEmptyDisks()
		c.expectRetention(time.Hour)
		c.changeRetention(3, 2*time.Hour)
		for _, key := range []string{"settings/0000000000000003", "latest/settings/0000000000000003"} {
			if err := c.store.Put(c.ctx, key, []byte("damaged")); err != nil {
				c.Fatal(err)
			}
		}
		// The intact earlier revision has a shorter retention, so it is no substitute.
		c.emptyAllDisks()
		_, err := c.initialize(true)
		c.expectError(err, "settings/0000000000000003")
		if response, err := c.restoreWithMissingData(); err != nil || len(response.Warnings) != 1 {
			c.Fatalf("the restore returned %v and error %v, expected one warning", response, err)
		}
		c.expectRetention(0)
	})
}

func TestRestoreUsesCopyOfLostSettingsRevision(t *testing.T) {
	const key = "settings/0000000000000003"
	for name, damageStore := range map[string]func(c *testCluster) error{
		"missing": func(c *testCluster) error { return c.store.Delete(c.ctx, []string{key}) },
		"corrupt": func(c *testCluster) error { return c.store.Put(c.ctx, key, []byte("damaged")) },
		"missing after an upgrade from a release without copies": func(c *testCluster) error {
			err := c.store.Delete(c.ctx, []string{"latest/" + key})
			c.sleep(70 * time.Second)
			return errors.Join(err, c.store.Delete(c.ctx, []string{key}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInitializedCluster(t, 3, func(c *testCluster) {
				c.changeRetention(2, time.Hour)
				c.changeRetention(3, 2*time.Hour)
				if err := damageStore(c); err != nil {
					c.Fatal(err)
				}
				c.restoreOnEmptyDisks()
				c.expectRetention(2 * time.Hour)
			})
		})
	}
}

func TestRestoreRefusesUnfinishedCopyOfABackup(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.emptyAllDisks()
		// The target of backup restore has no marker or claim of a cluster.
		deleteObject := func(object objstore.ObjectInfo) error { return c.store.Delete(c.ctx, []string{object.Key}) }
		err := errors.Join(objstore.ListAll(c.ctx, c.store, "init/", deleteObject),
			c.store.Delete(c.ctx, []string{"cluster.json"}), c.store.Put(c.ctx, "restore.json", nil))
		if err != nil {
			c.Fatal(err)
		}
		_, err = c.restoreWithMissingData()
		c.expectError(err, "repeat qcommit backup restore")
	})
}

func TestRestoreIgnoresLateMarkerOfAFinishedCopy(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		if err := c.store.Put(c.ctx, "restore.json", nil); err != nil {
			c.Fatal(err)
		}
		c.restoreOnEmptyDisks()
	})
}

// The target of backup restore has no plan of a cluster.
func TestRestoreAcceptsLostManifestInFinishedCopyOfABackup(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.emptyAllDisks()
		deleteObject := func(object objstore.ObjectInfo) error { return c.store.Delete(c.ctx, []string{object.Key}) }
		corruptObject := func(object objstore.ObjectInfo) error { return c.store.Put(c.ctx, object.Key, nil) }
		err := errors.Join(objstore.ListAll(c.ctx, c.store, "init/plan-", deleteObject),
			objstore.ListAll(c.ctx, c.store, "manifests/0000000000000000", corruptObject))
		if err == nil {
			_, err = c.restoreWithMissingData()
		}
		if err != nil {
			c.Fatal(err)
		}
	})
}

func TestInitRefusesSettingsOfAnotherCluster(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		if err := c.store.Put(c.ctx, "settings/0000000000000002", []byte("foreign")); err != nil {
			c.Fatal(err)
		}
		_, err := c.initialize(false)
		c.expectError(err, "settings/0000000000000002")
	})
}

func TestRecoveryFromOutdatedControllerReplicaKeepsNewestSettings(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.sleep(3 * time.Minute) // The partitions finish all background work, so the survivor's logs stay current.
		c.changeRetention(2, 4*time.Minute)
		c.expectRetention(4 * time.Minute)
		c.machines[0].kill()
		c.changeRetention(3, 0)
		for _, m := range c.machines[1:] {
			m.kill()
			m.removeData()
		}
		c.sleep(2 * time.Minute)
		for _, m := range c.machines {
			m.store = slowSettingsStore{c.store, m}
			m.start()
		}
		c.sleep(2 * time.Minute) // The first retention scan is due.
		request := &pb.RecoverRequest{LostNodes: []string{"node01:1", "node02:1"}, Force: true}
		if _, err := c.getAgent().Recover(c.ctx, request); err != nil {
			c.Fatal(err)
		}
		c.sleep(settingsListDelay + time.Minute)
		c.expectRetention(0)
		c.checkSessions(1)
	})
}

// settingsListDelay outlasts the retention period for which a recovery suspends expiry.
const settingsListDelay = 10 * time.Minute

// slowSettingsStore delays the listing of the settings.
type slowSettingsStore struct {
	objstore.Store
	machine *machine
}

func (s slowSettingsStore) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	if prefix == "settings/" {
		if err := sched.Sleep(ctx, s.machine.process, settingsListDelay); err != nil {
			return nil, false, err
		}
	}
	return s.Store.List(ctx, prefix, startAfter)
}

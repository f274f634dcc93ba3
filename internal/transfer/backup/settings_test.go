package backup

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestBackupReportsDamagedSettingsAndKeepsThePreviousCopy(t *testing.T) {
	const newestKey = "settings/0000000000000002"
	for _, damage := range treetest.Damages {
		f := newFixture(t)
		for _, key := range []string{"settings/0000000000000001", newestKey} {
			content := []byte(key)
			f.Check(f.Store.Put(f.ctx, key, binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))))
		}
		f.createBackupIn2000(t)
		expected := f.DamageObject(newestKey, damage)
		created, err := readRecord(f.ctx, f.repository, f.createBackup().ID)
		f.Check(err)
		if len(created.OtherProblems) != 1 || !bytes.Equal(created.Settings[newestKey], expected) {
			t.Errorf("%s: the backup has the problems %q and the settings %q, expected one problem and %q",
				damage, created.OtherProblems, created.Settings, expected)
		}
		report, err := bucket.Verify(f.ctx, f.Runtime, f.Store, nil)
		if err != nil || damage != treetest.Deletion && len(report.Problems) != 1 {
			t.Errorf("%s: Verify returned the problems %q and error %v, expected one", damage, report.Problems, err)
		}
	}
}

func TestFirstBackupUsesTheCopyOfDamagedSettings(t *testing.T) {
	for _, damage := range treetest.Damages {
		f, newestKey := newFixture(t), bucket.GetSettingsKey(2)
		for _, key := range []string{bucket.GetSettingsKey(1), newestKey} {
			content := binary.LittleEndian.AppendUint32([]byte(key), crc32.ChecksumIEEE([]byte(key)))
			f.Check(bucket.WriteSettings(f.ctx, f.Store, key, content))
		}
		expected := f.DamageObject(newestKey, damage)
		created, err := readRecord(f.ctx, f.repository, f.createBackup().ID)
		f.Check(err)
		if len(created.OtherProblems) != 1 || !bytes.Equal(created.Settings[newestKey], expected) {
			t.Errorf("%s: the backup has the problems %q and the settings %q, expected one problem and %q",
				damage, created.OtherProblems, created.Settings, expected)
		}
		if report, err := bucket.Verify(f.ctx, f.Runtime, f.Store, nil); err != nil || len(report.Problems) != 1 {
			t.Errorf("%s: Verify returned the problems %q and error %v, expected one", damage, report.Problems, err)
		}
	}
}

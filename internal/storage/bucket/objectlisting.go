package bucket

import (
	"context"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// objectListing checks the existence of the objects of many similar manifests. It lists each writer's keys once, and
// reads each object table once. One task uses it at a time.
type objectListing struct {
	runtime sched.Runtime
	store   objstore.Store

	isListed  map[keyspace.Range]bool
	partSizes map[string]int64

	mutex   sync.Mutex // guards the fields below during checkRuns
	objects tree.ObjectSet
	// hasData has the result of each checked run.
	hasData map[format.ObjectID]bool
}

func newObjectListing(runtime sched.Runtime, store objstore.Store) *objectListing {
	return &objectListing{
		runtime: runtime, store: store, isListed: map[keyspace.Range]bool{}, partSizes: map[string]int64{},
		hasData: map[format.ObjectID]bool{},
	}
}

func (l *objectListing) listWriter(ctx context.Context, writer keyspace.Range) error {
	if l.isListed[writer] {
		return nil
	}
	l.isListed[writer] = true
	return objstore.ListAll(ctx, l.store, format.ObjectPrefix+writer.String()+"/", func(o objstore.ObjectInfo) error {
		if id, isData, ok := format.ParseObjectKey(o.Key); ok && isData {
			l.objects.AddObject(id, o.Size)
		} else if ok {
			l.partSizes[o.Key] = o.Size
		}
		return nil
	})
}

// hasIndexFiles reports whether each part of the index files of manifest exists with its size.
func (l *objectListing) hasIndexFiles(ctx context.Context, manifest *format.Manifest) (bool, error) {
	for _, file := range format.GetIndexFiles(manifest) {
		if err := l.listWriter(ctx, keyspace.GetRange(file)); err != nil {
			return false, err
		}
		for partIndex := range format.GetPartCount(file) {
			if l.partSizes[format.GetFileID(file).GetIndexKey(partIndex)] != format.GetPartSize(file, partIndex) {
				return false, nil
			}
		}
	}
	return true, nil
}

// hasAllObjects is hasIndexFiles, and also requires each data object that is not quarantined.
func (l *objectListing) hasAllObjects(ctx context.Context, manifest *format.Manifest) (bool, error) {
	if hasFiles, err := l.hasIndexFiles(ctx, manifest); !hasFiles {
		return false, err
	}
	err := l.checkRuns(ctx, manifest.Runs)
	lacksData := func(run *formatpb.Run) bool { return !l.hasData[format.GetFileID(run.File)] }
	return err == nil && !slices.ContainsFunc(manifest.Runs, lacksData), err
}

// checkRuns adds runs to hasData.
func (l *objectListing) checkRuns(ctx context.Context, runs []*formatpb.Run) error {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run *formatpb.Run) bool {
		_, isChecked := l.hasData[format.GetFileID(run.File)]
		return isChecked
	})
	for _, run := range runs {
		for _, writer := range slices.Concat(run.DataRanges, run.EncryptedRanges) {
			if err := l.listWriter(ctx, keyspace.GetRange(writer)); err != nil {
				return err
			}
		}
	}
	return sched.RunConcurrently(l.runtime, openRunCount, len(runs), func(index int) error {
		run, hasData := runs[index], true
		err := openRemoteRun(ctx, l.runtime, l.store, run).VisitObjects(func(_ int64, object format.Object) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			size, _ := l.objects.RemoveObject(object.ID) // It also finds a removed object.
			hasData = hasData && (size == object.Size || format.IsQuarantined(run, object.ID))
		})
		if err != nil && !tree.IsDamage(err) {
			return err
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.hasData[format.GetFileID(run.File)] = hasData && err == nil
		return nil
	})
}

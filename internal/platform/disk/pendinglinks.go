package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sys/unix"
)

// Each link of an OverwritingFS belongs to a removedFile or is in failedLinks, so none outlasts a transient error.

const failedLinkRetryInterval = time.Second

var pendingLinkPattern = regexp.MustCompile(`^removed-[0-9a-f]{16}$`)

// resumeOverwrites takes over the links of a crashed process.
func (o *OverwritingFS) resumeOverwrites() error {
	names, err := o.List(".")
	var linkPaths []string
	for _, name := range names {
		if pendingLinkPattern.MatchString(name) {
			linkPaths = append(linkPaths, o.resolvePath(name))
		}
	}
	o.disposeLinks(linkPaths)
	return err
}

func (o *OverwritingFS) disposeLinks(linkPaths []string) {
	if len(linkPaths) == 0 {
		return
	}
	// The removals may not be synced, and their directories are unknown.
	if err := syncDirectoryTree(o.path); err != nil {
		o.reportFailure(o.path, err)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		for _, path := range linkPaths {
			o.addFailedLinkLocked(path)
		}
		return
	}
	for _, path := range linkPaths {
		removed, err := openForOverwrite(path, o.path)
		if err != nil {
			o.reportFailure(path, err)
			o.finishLink(path, err)
			continue
		}
		removed.linkPath = path
		o.disposeFile(removed)
	}
}

// finishLink follows the overwrite of the file at linkPath, which may be empty. Only EIO is worth a retry: a full disk
// needs the space, and other errors last.
func (o *OverwritingFS) finishLink(linkPath string, overwriteError error) {
	isFinished := linkPath == "" || !errors.Is(overwriteError, unix.EIO) && o.tryRemoveLink(linkPath)
	if !isFinished {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.addFailedLinkLocked(linkPath)
	}
}

func (o *OverwritingFS) tryRemoveLink(linkPath string) bool {
	err := o.removePath(linkPath)
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

func (o *OverwritingFS) addFailedLinkLocked(linkPath string) {
	o.failedLinks = append(o.failedLinks, linkPath)
	if o.retryTimer == nil {
		o.retryTimer = time.AfterFunc(failedLinkRetryInterval, o.startRetry)
	}
}

// startRetry leaves the links to the next process once FinishOverwrites has started.
func (o *OverwritingFS) startRetry() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isClosing.Load() {
		return
	}
	linkPaths := o.failedLinks
	o.failedLinks, o.retryTimer = nil, nil
	o.pendingCount++
	o.tasks.Go(func() {
		o.disposeLinks(linkPaths)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.pendingCount--
	})
}

// syncDirectoryTree skips the directories that the process may not open, such as lost+found.
func syncDirectoryTree(root string) error {
	return fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = syncPath(filepath.Join(root, name))
		}
		if errors.Is(err, fs.ErrPermission) {
			return fs.SkipDir
		}
		return err
	})
}

// Reads, copies, maps and changes the files of the working directory with Go's standard library.
package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func getValue[T any](value T, err error) T {
	checkError(err)
	return value
}

func main() {
	source, copied := getValue(os.Open("data.bin")), getValue(os.Create("copy.bin"))
	fmt.Println(getValue(io.Copy(copied, source)))
	checkError(copied.Close())
	checkError(os.Rename("copy.bin", "tree/copy.bin"))

	text := getValue(os.Open("text.txt"))
	size := int(getValue(text.Stat()).Size())
	fmt.Printf("%x\n", sha256.Sum256(getValue(syscall.Mmap(int(text.Fd()), 0, size, syscall.PROT_READ, syscall.MAP_PRIVATE))))

	checkError(filepath.WalkDir("tree", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			fmt.Printf("%s %v %x\n", path, getValue(entry.Info()).Mode(), sha256.Sum256(getValue(os.ReadFile(path))))
		}
		return err
	}))
	checkError(os.RemoveAll("tree/nested"))
}

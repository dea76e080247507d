#pragma once

#include <cstdlib>
#include <fstream>

#include <gmock/gmock.h>

#include "common/limits.h"
#include "runtime/local_disk.h"
#include "runtime/system_loop.h"
#include "support/temporary_directory.h"

namespace firn {

// A LocalDisk whose faults tests/support/disk_faults.cc injects.
class DiskFixture : public testing::Test {
 protected:
  DiskFixture() { setenv("FIRN_DISK_FAULT_FILE", (control_directory_.GetPath() / "faults").c_str(), 1); }

  // `fault` is a name and a value, or empty for none. It affects the files below `path`.
  void SetFault(std::string_view fault, std::string_view path = "") {
    std::ofstream(control_directory_.GetPath() / "faults") << fault << ' ' << directory.GetPath().native() << path;
  }

  template <typename T>
  T Await(Task<T> task) {
    return loop.RunUntilComplete(std::move(task));
  }

  TemporaryDirectory directory;
  SystemLoop loop;
  std::unique_ptr<Disk> disk = CreateLocalDisk(directory.GetPath(), 64 * kMiB);

 private:
  TemporaryDirectory control_directory_;
};

}  // namespace firn

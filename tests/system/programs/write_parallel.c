// Usage: write_parallel PATH hdf5|pnetcdf fill|read_back. Four MPI ranks store 1, 2, 3... in the variable "tas".
//
// With `fill`, the library first writes fill values from other ranks than those that write the data. With `read_back`,
// it reads what other ranks have written: HDF5 to update compressed chunks, and PnetCDF to move data behind its header.
#include <hdf5.h>
#include <pnetcdf.h>
#include <stdbool.h>
#include <string.h>

enum { STEPS = 4, ROWS = 96, COLUMNS = 192, RANKS = 4, OWN_COLUMNS = COLUMNS / RANKS };

#define CHECK(call) \
  if ((call) < 0) MPI_Abort(MPI_COMM_WORLD, 3)

static const int* compute_values(int step, int rank) {
  static int values[ROWS * OWN_COLUMNS];
  for (int index = 0; index < ROWS * OWN_COLUMNS; ++index) {
    values[index] = 1 + (step * ROWS + index / OWN_COLUMNS) * COLUMNS + rank * OWN_COLUMNS + index % OWN_COLUMNS;
  }
  return values;
}

static void write_hdf5(const char* path, int rank, bool reads_back) {
  const hsize_t shape[] = {STEPS, ROWS, COLUMNS}, chunk[] = {STEPS, ROWS / 2, COLUMNS / 2};
  const int fill_value = -999;
  const hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
  const hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
  CHECK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
  CHECK(H5Pset_dxpl_mpio(transfer, reads_back ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT));
  CHECK(H5Pset_chunk(creation, 3, chunk));
  CHECK(reads_back ? H5Pset_deflate(creation, 1) : H5Pset_fill_value(creation, H5T_NATIVE_INT, &fill_value));
  const hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access), space = H5Screate_simple(3, shape, NULL);
  const hid_t dataset = H5Dcreate2(file, "tas", H5T_NATIVE_INT, space, H5P_DEFAULT, creation, H5P_DEFAULT);
  for (int step = 0; step < STEPS; ++step) {
    const hsize_t start[] = {step, 0, rank * OWN_COLUMNS}, count[] = {1, ROWS, OWN_COLUMNS};
    CHECK(H5Sselect_hyperslab(space, H5S_SELECT_SET, start, NULL, count, NULL));
    CHECK(H5Dwrite(dataset, H5T_NATIVE_INT, H5Screate_simple(3, count, NULL), space, transfer,
                   compute_values(step, rank)));
  }
  CHECK(H5Dclose(dataset));
  CHECK(H5Fclose(file));
}

static void write_pnetcdf(const char* path, int rank, bool reads_back) {
  int file, dimensions[3], variable, old_mode;
  CHECK(ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER, MPI_INFO_NULL, &file));
  CHECK(ncmpi_set_fill(file, reads_back ? NC_NOFILL : NC_FILL, &old_mode));
  CHECK(ncmpi_def_dim(file, "time", reads_back ? NC_UNLIMITED : STEPS, &dimensions[0]));
  CHECK(ncmpi_def_dim(file, "lat", ROWS, &dimensions[1]));
  CHECK(ncmpi_def_dim(file, "lon", COLUMNS, &dimensions[2]));
  if (!reads_back) CHECK(ncmpi_def_var(file, "pr", NC_INT, 3, dimensions, &variable));
  CHECK(ncmpi_def_var(file, "tas", NC_INT, 3, dimensions, &variable));
  CHECK(ncmpi_enddef(file));
  for (int step = 0; step < STEPS; ++step) {
    const MPI_Offset start[] = {step, 0, rank * OWN_COLUMNS}, count[] = {1, ROWS, OWN_COLUMNS};
    CHECK(ncmpi_put_vara_int_all(file, variable, start, count, compute_values(step, rank)));
  }
  if (reads_back) {
    char history[3000];
    memset(history, 'h', sizeof history);
    CHECK(ncmpi_redef(file));
    CHECK(ncmpi_put_att_text(file, NC_GLOBAL, "history", sizeof history, history));
    CHECK(ncmpi_enddef(file));
  }
  CHECK(ncmpi_close(file));
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  (strcmp(argv[2], "hdf5") == 0 ? write_hdf5 : write_pnetcdf)(argv[1], rank, strcmp(argv[3], "read_back") == 0);
  return MPI_Finalize();
}

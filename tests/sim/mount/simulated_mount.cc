#include "sim/mount/simulated_mount.h"

#include <absl/cleanup/cleanup.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "client/state_archive.h"
#include "common/versions.h"
#include "fuse/kernel/raw_replies.h"

namespace firn::sim {
namespace {

fuse_session* CreateSession(Dispatcher& dispatcher, int descriptor) {
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  fuse_opt_add_arg(&arguments, "firn");
  const fuse_lowlevel_ops operations = GetOperations();
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof operations, static_cast<SessionData*>(&dispatcher));
  fuse_opt_free_args(&arguments);
  const fuse_custom_io io{
      .writev = [](int device, iovec* parts, int part_count,
                   void* /*user_data*/) { return GetKernel().WriteMessage(device, std::span(parts, part_count)); },
      .read = [](int /*device*/, void* /*buffer*/, size_t /*size*/, void* /*user_data*/) { return ssize_t{-1}; }};
  if (!dispatcher.init_request.empty()) {
    // The model accepts no second reply.
    fuse_custom_io discarding = io;
    discarding.writev = [](int, iovec*, int, void*) { return ssize_t{0}; };
    FIRN_CHECK(fuse_session_custom_io(session, &discarding, descriptor) == 0);
    const fuse_buf buffer = {.size = dispatcher.init_request.size(), .mem = dispatcher.init_request.data()};
    fuse_session_process_buf(session, &buffer);
  }
  FIRN_CHECK(fuse_session_custom_io(session, &io, descriptor) == 0);
  return session;
}

Task<> StoreStatus(Task<Status> task, Function<void(Status)> store) { store(co_await task); }

}  // namespace

SimulatedMount::SimulatedMount(World& world, SimulatedKernel& kernel, const std::string& name, MountOptions options)
    : world_(world), options_(std::move(options)), host_(kernel.AddHost(model_)) {
  options_.client.name = name;
  Daemon& daemon = AddDaemon(/*init_request=*/{});
  world.Start(daemon.process, daemon.server->Run());
  world.Start(model_.Initialize());
}

SimulatedMount::Daemon& SimulatedMount::AddDaemon(std::string_view init_request) {
  const std::string& name = options_.client.name;
  Daemon& daemon =
      daemons_.emplace_back(world_.AddClient(daemons_.empty() ? name : fmt::format("{}.{}", name, daemons_.size())));
  daemon.options = {.config = options_.config,
                    .mount_point = host_.mount_point,
                    .client = options_.client,
                    .cache_file_names = options_.cache_file_names,
                    .allows_outdated_directory_times = options_.allows_outdated_directory_times,
                    .invalidates_only_times = options_.invalidates_only_times,
                    .on_ready = [this] { is_ready_ = true; },
                    .takes_over = !init_request.empty()};
  daemon.dispatcher.cache_file_names = options_.cache_file_names;
  daemon.dispatcher.can_trace_all_callers = false;  // See KernelThread::is_traceable.
  daemon.dispatcher.init_request = init_request;
  daemon.process.Invoke([&] {
    daemon.session = CreateSession(daemon.dispatcher, host_.descriptor);
    daemon.server.emplace(daemon.options, daemon.process.GetNetwork(), daemon.session, daemon.dispatcher, host_.device);
  });
  return daemon;
}

void SimulatedMount::ReadRequestLater() {
  GetProcess().GetLoop().Post([this, process = &GetProcess()] {
    if (process != &GetProcess()) return;
    std::string request = std::move(requests_.front());
    requests_.pop_front();
    reads_.Spawn(ReadRequest(std::move(request)));
  });
}

Task<> SimulatedMount::ReadRequest(std::string request) {
  Daemon& daemon = daemons_.back();
  const auto& header = *reinterpret_cast<const fuse_in_header*>(request.data());
  if (uses_reply_cache_ && ReplyCache::IsCacheable(header)) {
    const std::optional<ReplyCache::Reply> reply =
        daemon.server->GetReplyCache().FindReply(header, GetNow(), /*max_inspection_count=*/1);
    if (const Duration delay = draw_reader_delay(); delay > 0s) co_await Sleep(delay);
    if (reply) {
      ++cached_reply_count_;
      co_return ReplyToRawRequest(daemon.session, header, reply->error_number, reply->body);
    }
  }
  daemon.server->ServeRequest({.size = request.size(), .mem = request.data()});
}

Task<Status> SimulatedMount::RunTakeover(bool is_completed) {
  uses_reply_cache_ = false;
  const absl::Cleanup use_reply_cache = [this] { uses_reply_cache_ = true; };
  co_await reads_.WaitUntilAtMost(0);
  co_return co_await daemons_.back().server->GetHandover().RunWhilePaused(
      [this, is_completed] { return HandOver(is_completed); });
}

Task<Status> SimulatedMount::TakeOver(Duration delay, bool is_completed) {
  const Future<Status> result;
  EventLoop& main_loop = EventLoop::GetCurrent();
  GetProcess().Spawn(StoreStatus(RunTakeover(is_completed), [&main_loop, result](Status status) {
    main_loop.Post([result, status] { result.Set(status); });
  }));
  FIRN_CO_RETURN_IF_ERROR(co_await result.Take());
  co_await Sleep(delay);
  GetProcess().Resume();
  co_return Status();
}

Status SimulatedMount::HandOver(bool is_completed) {
  const uint32_t version = GetHandoverVersions().highest;
  Daemon& predecessor = daemons_.back();
  std::string state;
  {
    google::protobuf::io::StringOutputStream stream(&state);
    google::protobuf::io::CodedOutputStream output(&stream);
    StateArchive archive(output, version);
    predecessor.server->GetHandover().Transfer(archive);
  }
  if (!is_completed) return {pb::CANCELED, "the successor has exited"};

  predecessor.process.Pause();
  Daemon& successor = AddDaemon(predecessor.dispatcher.init_request);
  successor.process.Pause();
  successor.process.Invoke([&] {
    google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(state.data()),
                                                 static_cast<int>(state.size()));
    StateArchive archive(input, version);
    successor.server->GetHandover().Transfer(archive);
    FIRN_CHECK(!archive.HasFailed() && std::cmp_equal(input.CurrentPosition(), state.size()));
  });
  successor.process.Spawn(StoreStatus(successor.server->Run(), [](Status /*status*/) {}));
  for (size_t count = requests_.size(); count > 0; --count) ReadRequestLater();
  return {};
}

}  // namespace firn::sim

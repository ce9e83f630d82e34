// The module coreset._native. python/coreset/_native.pyi declares its types.
#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>
#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/vector.h>
#include <tbb/task_arena.h>

#include <charconv>
#include <future>
#include <map>

#include "base/feature_names.h"
#include "base/source_format.h"
#include "base/task_context.h"
#include "features/rounding_error.h"
#include "formats/input_listing.h"
#include "formats/source_rows.h"
#include "formats/table/record_batch_reader.h"
#include "model/memory_fit.h"
#include "model/predictor.h"

namespace coreset {
namespace {

namespace nb = nanobind;
using nb::literals::operator""_a;

template <typename T, std::size_t kRank>
using Array = nb::ndarray<const T, nb::ndim<kRank>, nb::c_contig, nb::device::cpu>;

template <typename T>
BasicMatrixView<const T> view_matrix(const Array<T, 2>& array) {
  return {array.data(), array.shape(0), array.shape(1)};
}

template <typename T>
std::span<const T> view_vector(const std::optional<Array<T, 1>>& array) {
  return array ? std::span(array->data(), array->size()) : std::span<const T>();
}

// Returns a NumPy array of `data`, which `owner` holds and does not move.
template <typename T, typename Owner>
nb::object make_array(T* data, std::initializer_list<std::size_t> shape, Owner& owner) {
  const nb::capsule capsule(new Owner(std::move(owner)),
                            [](void* pointer) noexcept { delete static_cast<Owner*>(pointer); });
  return nb::ndarray<nb::numpy, T>(data, shape, capsule).cast();
}

template <typename T>
nb::object make_array(BasicMatrix<T> matrix) {
  return make_array(matrix.get_mutable_view().data, {matrix.get_row_count(), matrix.get_dimension()}, matrix);
}

nb::object make_array(std::variant<Matrix, Float64Matrix> matrix) {
  return std::visit([](auto& rows) { return make_array(std::move(rows)); }, matrix);
}

template <typename T, typename Allocator>
nb::object make_array(std::vector<T, Allocator> values) {
  return make_array(values.data(), {values.size()}, values);
}

// A `thread_count` of 0 means one thread per core that the process may use.
template <typename Operation>
auto run_in_arena(int thread_count, const Operation& operation) {
  if (thread_count == 0 || thread_count >= tbb::this_task_arena::max_concurrency()) return operation();
  return tbb::task_arena(thread_count).execute(operation);
}

// Runs without the interpreter lock.
template <typename Operation>
auto run_computation(int thread_count, const Operation& operation) {
  const nb::gil_scoped_release release;
  return run_in_arena(thread_count, operation);
}

// Like run_computation, but a signal handler that raises, as that of Ctrl-C does, cancels `operation`.
template <typename Operation>
auto run_interruptibly(int thread_count, const Operation& operation) {
  constexpr std::chrono::milliseconds kPollInterval{50};
  std::stop_source stop_source;
  const nb::gil_scoped_release release;
  auto result = std::async(std::launch::async, [&] {
    return run_in_arena(thread_count, [&] {
      const TaskScope scope({.stop_token = stop_source.get_token()});
      return operation();
    });
  });
  while (result.wait_for(kPollInterval) != std::future_status::ready) {
    const nb::gil_scoped_acquire acquire;
    if (PyErr_CheckSignals() == 0) continue;
    stop_source.request_stop();
    throw nb::python_error();
  }
  return result.get();
}

void translate_error(const std::exception_ptr& exception, void* /*payload*/) {
  try {
    std::rethrow_exception(exception);
  } catch (const Error& error) {
    using enum ErrorCode;
    const ErrorCode code = error.get_code();
    const char* class_name = code == kInvalidArgument     ? "InvalidArgumentError"
                             : code == kNotFound          ? "NotFoundError"
                             : code == kPermissionDenied  ? "PermissionDeniedError"
                             : code == kResourceExhausted ? "ResourceExhaustedError"
                             : code == kUnavailable       ? "UnavailableError"
                                                          : "CoresetError";
    PyErr_SetString(nb::module_::import_("coreset.errors").attr(class_name).ptr(), error.what());
  }
}

template <typename Integer>
nb::object parse_integer_ids(const std::vector<std::string>& ids) {
  Buffer<Integer> integers(ids.size());
  for (std::size_t row = 0; row < ids.size(); ++row)
    std::from_chars(ids[row].data(), ids[row].data() + ids[row].size(), integers[row]);
  return make_array(std::move(integers));
}

nb::object convert_ids(const std::vector<std::string>& ids, const RowReader& reader) {
  if (reader.get_id_type() == IdType::kNone) return nb::none();
  if (reader.get_id_type() == IdType::kInteger) return parse_integer_ids<std::int64_t>(ids);
  if (reader.get_id_format() == kUint64IdFormat) return parse_integer_ids<std::uint64_t>(ids);
  const nb::module_ numpy = nb::module_::import_("numpy");
  nb::object texts = numpy.attr("array")(ids, "dtype"_a = "object");
  if (reader.get_id_format().empty()) return texts;
  return numpy.attr("frompyfunc")(nb::module_::import_("decimal").attr("Decimal"), 1, 1)(texts);
}

// scikit-learn's estimators refuse a data frame whose features are in another order than in fit.
void check_column_order(ArrowArrayStream& stream, const std::vector<std::string>& feature_names) {
  ArrowOwner<ArrowSchema> schema;
  if (feature_names.size() < 2 || stream.get_schema(&stream, &schema) != 0) return;
  std::multimap<std::string, std::size_t> column_indexes;
  for (ColumnDescription& column : describe_arrow_columns(schema))
    column_indexes.emplace(std::move(column.name), column_indexes.size());
  std::size_t previous_index = 0;
  for (const std::string& name : feature_names) {
    const auto column = column_indexes.lower_bound(name);
    if (column == column_indexes.end() || column->first != name) continue;
    check_argument(std::exchange(previous_index, column->second) <= column->second,
                   "column {:?} has index={}, expected the features in the same order as in fit; pass "
                   "feature_columns=model.feature_names_in_ to select them by name",
                   name, column->second);
    column_indexes.erase(column);
  }
}

void bind_reader(nb::module_& module) {
  nb::class_<ReaderOptions>(module, "ReaderOptions")
      .def(nb::init())
      .def_rw("feature_columns", &ReaderOptions::feature_columns)
      .def_rw("default_feature_columns", &ReaderOptions::default_feature_columns)
      .def_rw("model_tensor_layout", &ReaderOptions::model_tensor_layout, nb::for_setter(nb::arg("layout").none()))
      .def_rw("ignore_columns", &ReaderOptions::ignored_columns)
      .def_rw("id_column", &ReaderOptions::id_column)
      .def_rw("weight_column", &ReaderOptions::weight_column)
      .def_rw("skip_invalid_rows", &ReaderOptions::skip_invalid_rows);
  nb::class_<RowReader>(module, "RowReader")
      .def_prop_ro("feature_names", &RowReader::get_feature_names)
      .def_prop_ro("vector_column", &RowReader::get_vector_column_name)
      .def_prop_ro("tensor_layout", &RowReader::get_tensor_layout)
      .def_prop_ro("skipped_row_count", &RowReader::get_skipped_row_count)
      .def("describe_skipped_row", &RowReader::describe_skipped_row)
      .def("read_rows", [](RowReader& reader, std::size_t min_value_count) {
        SourceRows source = run_computation(0, [&] { return read_source_rows(reader, min_value_count); });
        return nb::make_tuple(make_array(std::move(source.rows)), convert_ids(source.ids, reader),
                              reader.has_weights() ? make_array(std::move(source.weights)) : nb::none(),
                              make_array(std::move(source.file_row_indexes)),
                              source.errors.get_row_count() > 0 ? make_array(std::move(source.errors)) : nb::none());
      });
  module.def("open_arrow_stream", [](const nb::capsule& capsule, ReaderOptions options) {
    auto& stream = *static_cast<ArrowArrayStream*>(capsule.data("arrow_array_stream"));
    check_argument(stream.release != nullptr, "cannot read X: its Arrow stream has already been consumed");
    return run_computation(0, [&] {
      if (options.feature_columns.empty()) check_column_order(stream, options.default_feature_columns);
      return open_arrow_stream_reader(stream, "the table", options);
    });
  });
  module.def("is_cost_resolved", &is_cost_resolved);
  module.def("precedes_naturally", &precedes_naturally);
}

void bind_model(nb::module_& module) {
  nb::class_<ColumnTransform>(module, "ColumnTransform")
      .def_rw("means", &ColumnTransform::means)
      .def_rw("scales", &ColumnTransform::scales)
      .def_rw("is_cosine", &ColumnTransform::is_cosine)
      .def_rw("skips_zero_vectors", &ColumnTransform::skips_zero_vectors);
  nb::class_<Model>(module, "Model")
      .def(nb::init())
      .def_prop_rw(
          "centers", [](const Model& model) { return make_array(model.centers); },
          [](Model& model, const Array<double, 2>& centers) { model.centers = Float64Matrix(view_matrix(centers)); })
      .def_rw("transform", &Model::transform)
      .def_rw("feature_names", &Model::feature_names)
      .def_rw("vector_column", &Model::vector_column)
      .def_rw("tensor_layout", &Model::tensor_layout)
      .def_rw("job_id", &Model::job_id)
      .def("find_tensor_layout", &Model::find_tensor_layout)
      .def("list_feature_columns", &Model::list_feature_columns)
      .def("__eq__", &Model::operator==, nb::is_operator());
  module.def("check_initial_feature_names", &check_initial_feature_names);
  module.def("read_model", &read_model);
  module.def("write_model", &write_model);
  nb::class_<FitOptions>(module, "FitOptions")
      .def(nb::init())
      .def_rw("k", &FitOptions::k)
      .def_rw("seed", &FitOptions::seed)
      .def_rw("should_standardize", &FitOptions::should_standardize)
      .def_rw("is_cosine", &FitOptions::is_cosine)
      .def_rw("skips_zero_vectors", &FitOptions::skips_zero_vectors)
      .def_rw("max_rounding_error", &FitOptions::max_rounding_error)
      .def_rw("feature_names", &FitOptions::feature_names);
}

// Adds the overloads for rows of type T.
template <typename T>
void bind_row_functions(nb::module_& module, nb::class_<Predictor>& predictor_class) {
  using RowIndexes = std::optional<Array<std::uint64_t, 1>>;
  predictor_class.def(
      "find_labels",
      [](const Predictor& predictor, const Array<T, 2>& rows, const RowIndexes& row_indexes, bool needs_costs,
         int thread_count) {
        Buffer<std::int64_t> labels(rows.shape(0));
        Buffer<double> costs(needs_costs ? labels.size() : 0);
        run_computation(thread_count, [&] {
          predictor.find_labels<T>({view_matrix(rows), view_vector(row_indexes)}, labels, costs);
        });
        return nb::make_tuple(make_array(std::move(labels)), make_array(std::move(costs)));
      },
      "rows"_a.noconvert(), "row_indexes"_a.none(), "needs_costs"_a, "thread_count"_a);
  predictor_class.def(
      "compute_distances",
      [](const Predictor& predictor, const Array<T, 2>& rows, const RowIndexes& row_indexes, int thread_count) {
        Float64Matrix distances(rows.shape(0), predictor.get_model().centers.get_row_count());
        run_computation(thread_count, [&] {
          predictor.compute_distances<T>({view_matrix(rows), view_vector(row_indexes)}, distances.get_mutable_view());
        });
        return make_array(std::move(distances));
      },
      "rows"_a.noconvert(), "row_indexes"_a.none(), "thread_count"_a);
  module.def(
      "fit_in_memory",
      [](const Array<T, 2>& rows, const std::optional<Array<double, 1>>& weights,
         const std::optional<Array<double, 2>>& initial_centers, FitOptions options, int thread_count) {
        if (initial_centers) options.initial_centers = view_matrix(*initial_centers);
        Fit fit = run_interruptibly(thread_count,
                                    [&] { return fit_in_memory(view_matrix(rows), view_vector(weights), options); });
        return nb::make_tuple(std::move(fit.model), make_array(std::move(fit.points)),
                              make_array(std::move(fit.weights)), fit.cluster_weights, fit.cost, fit.relocated_ids,
                              fit.segment_warning);
      },
      "rows"_a.noconvert(), "weights"_a.none(), "initial_centers"_a.none(), "options"_a, "thread_count"_a);
}

}  // namespace

NB_MODULE(_native, module) {
  // Objects that live until the interpreter exits, such as a notebook's models, are not leaks.
  nb::set_leak_warnings(false);
  nb::register_exception_translator(translate_error);
  bind_reader(module);
  bind_model(module);
  nb::class_<Predictor> predictor_class(module, "Predictor");
  predictor_class.def(nb::init<Model>(), nb::call_guard<nb::gil_scoped_release>())
      .def_prop_ro("model", &Predictor::get_model);
  bind_row_functions<float>(module, predictor_class);
  bind_row_functions<double>(module, predictor_class);
}

}  // namespace coreset

package dev.tiller.server.http.routing;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.CaseFormat;
import dev.tiller.client.ApiHeaders;
import dev.tiller.client.json.ApiEnums;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.Problem;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.Parameter;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Derives the OpenAPI document from the routes and from the records that they read and write. */
public final class OpenApiDocument {
  private final ObjectNode document = ApiJson.MAPPER.createObjectNode();
  private final ObjectNode schemas = ApiJson.MAPPER.createObjectNode();

  private OpenApiDocument() {}

  public static byte[] renderDocument(List<Route> routes) {
    return ApiJson.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValueAsBytes(new OpenApiDocument().describeApi(routes));
  }

  private ObjectNode describeApi(List<Route> routes) {
    document.put("openapi", "3.0.3");
    document
        .putObject("info")
        .put("title", "Tiller")
        .put("version", "1")
        .put("description", "Any server answers any request. Reads are linearizable.");
    document.putArray("security").addObject().putArray("bearer");
    ObjectNode paths = document.putObject("paths");
    for (Route route : routes) {
      describeOperation(
          route,
          paths.withObjectProperty(route.path).putObject(route.method.toLowerCase(Locale.ROOT)));
    }
    ObjectNode components = document.putObject("components").set("schemas", schemas);
    components
        .putObject("securitySchemes")
        .putObject("bearer")
        .put("type", "http")
        .put("scheme", "bearer");
    return document;
  }

  private void describeOperation(Route route, ObjectNode operation) {
    operation.put("operationId", route.operationId).put("summary", route.summary);
    if (route.role == null) {
      operation.putArray("security");
    } else {
      operation.put(
          "description",
          "Requires the %s role%s."
              .formatted(ApiJson.formatEnum(route.role), route.describePermission()));
    }
    describeParameters(route, operation.putArray("parameters"));
    if (route.bodyReader != null) {
      describeContent(
          operation.putObject("requestBody").put("required", true),
          Content.JSON,
          describeType(route.bodyReader.getValueType()));
    }
    ObjectNode responses = operation.putObject("responses");
    ObjectNode success = responses.putObject("200").put("description", "Success.");
    if (route.responseType != null) {
      describeContent(success, Content.JSON, describeType(route.responseType));
    } else if (route.responseMediaType.equals(Content.BINARY)) {
      describeContent(success, Content.BINARY, createSchema("string").put("format", "binary"));
    } else {
      describeContent(
          success,
          route.responseMediaType,
          createSchema(route.responseMediaType.equals(Content.JSON) ? "object" : "string"));
    }
    describeContent(
        responses.putObject("default").put("description", "An RFC 9457 problem document."),
        Content.PROBLEM_JSON,
        describeClass(Problem.class));
  }

  private void describeParameters(Route route, ArrayNode parameters) {
    for (String segment : route.segments) {
      if (segment.startsWith("{")) {
        String name = segment.substring(1, segment.length() - 1);
        addParameter(parameters, "path", name, name.equals("id") ? Long.class : String.class)
            .put("required", true);
      }
    }
    for (Parameter<?> parameter : route.parameters) {
      addParameter(parameters, "query", parameter.name(), parameter.type())
          .put("description", parameter.description());
    }
    if (route.isWrite()) {
      addParameter(parameters, "header", ApiHeaders.IDEMPOTENCY_KEY, String.class)
          .put("description", "Requests with equal keys take effect once.");
      addParameter(parameters, "header", ApiHeaders.PREDECESSOR, String.class)
          .put("description", "The idempotency key of a write that must be decided first.");
    }
  }

  private ObjectNode addParameter(
      ArrayNode parameters, String location, String name, Class<?> type) {
    return parameters
        .addObject()
        .put("name", name)
        .put("in", location)
        .set("schema", describeClass(type));
  }

  private static void describeContent(ObjectNode parent, String mediaType, ObjectNode schema) {
    parent.putObject("content").putObject(mediaType).set("schema", schema);
  }

  private ObjectNode describeClass(Class<?> type) {
    return describeType(ApiJson.MAPPER.constructType(type));
  }

  private ObjectNode describeType(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (raw == String.class) {
      return createSchema("string");
    } else if (raw == byte[].class) {
      return createSchema("string").put("format", "byte");
    } else if (raw == Instant.class) {
      return createSchema("string").put("format", "date-time");
    } else if (raw == boolean.class || raw == Boolean.class) {
      return createSchema("boolean");
    } else if (raw == int.class || raw == Integer.class) {
      return createSchema("integer").put("format", "int32");
    } else if (raw == long.class || raw == Long.class) {
      return createSchema("integer").put("format", "int64");
    } else if (raw == double.class) {
      return createSchema("number").put("format", "double");
    } else if (type.isMapLikeType()) {
      return createSchema("object")
          .set("additionalProperties", describeType(type.getContentType()));
    } else if (type.isContainerType()) {
      return createSchema("array").set("items", describeType(type.getContentType()));
    }
    if (raw == JobDefinition.Port.class) {
      ObjectNode schema = ApiJson.MAPPER.createObjectNode();
      schema.putArray("oneOf").add(createSchema("string")).add(describeRecord(type));
      return schema;
    }
    String name = getSchemaName(type);
    if (!schemas.has(name)) {
      schemas.set(
          name,
          raw.isEnum()
              ? createSchema("string")
                  .set("enum", ApiJson.MAPPER.valueToTree(ApiEnums.listKnownConstants(raw)))
              : describeRecord(type));
    }
    return ApiJson.MAPPER.createObjectNode().put("$ref", "#/components/schemas/" + name);
  }

  private ObjectNode describeRecord(JavaType type) {
    ObjectNode schema = createSchema("object");
    for (RecordComponent component : type.getRawClass().getRecordComponents()) {
      JsonProperty renaming = component.getAccessor().getAnnotation(JsonProperty.class);
      String name =
          renaming != null
              ? renaming.value()
              : CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
      JavaType componentType =
          ApiJson.MAPPER
              .getTypeFactory()
              .resolveMemberType(component.getGenericType(), type.getBindings());
      schema.withObjectProperty("properties").set(name, describeType(componentType));
      if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        schema.withArrayProperty("required").add(name);
      }
    }
    return schema;
  }

  /** Names {@code Page<Repair>} RepairPage, and {@code BatchResponse.Item} BatchResponseItem. */
  private static String getSchemaName(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (type.hasGenericTypes()) {
      return getSchemaName(type.containedType(0)) + raw.getSimpleName();
    }
    return (raw.isMemberClass() ? raw.getEnclosingClass().getSimpleName() : "")
        + raw.getSimpleName();
  }

  private static ObjectNode createSchema(String type) {
    return ApiJson.MAPPER.createObjectNode().put("type", type);
  }
}

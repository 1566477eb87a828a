package io.gridshed.cli.results;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import io.gridshed.files.format.Mappers;
import org.jspecify.annotations.Nullable;

/** Makes Jackson refuse a missing or null value for each record component that is not {@link Nullable}. */
final class RequiredFields extends NopAnnotationIntrospector {
    /** Reads files that a user may have edited. */
    static final ObjectMapper JSON = Mappers.JSON
            .copy()
            .setAnnotationIntrospector(AnnotationIntrospector.pair(
                    new RequiredFields(),
                    Mappers.JSON.getDeserializationConfig().getAnnotationIntrospector()));

    private static final long serialVersionUID = 1;

    @Override
    public JsonSetter.Value findSetterInfo(Annotated annotated) {
        boolean isRequired = annotated instanceof AnnotatedParameter parameter
                && parameter.getDeclaringClass().isRecord()
                && !parameter
                        .getDeclaringClass()
                        .getRecordComponents()[parameter.getIndex()]
                        .getAnnotatedType()
                        .isAnnotationPresent(Nullable.class);
        return isRequired ? JsonSetter.Value.forValueNulls(Nulls.FAIL) : JsonSetter.Value.empty();
    }
}
